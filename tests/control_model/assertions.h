#pragma once

#include <gmock/gmock.h>

#include "control/admin/arguments.h"

namespace vrlog::control {

inline testing::AssertionResult has_error(const Result<Json>& result, ErrorCode code,
                                          std::string_view text = "") {
  if (result) return testing::AssertionFailure() << "the call succeeded: " << result->dump();
  if (result.error().code == code && result.error().message.find(text) != std::string::npos)
    return testing::AssertionSuccess();
  return testing::AssertionFailure() << "code=" << static_cast<int>(result.error().code)
                                     << " message=" << result.error().message;
}

// Ends the test if result is an error.
inline Json require_value(Result<Json> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

MATCHER_P(ContainsText, text, "") { return arg.dump().find(text) != std::string::npos; }

}  // namespace vrlog::control

namespace nlohmann {

inline void PrintTo(const json& value, std::ostream* output) { *output << value.dump(); }

}  // namespace nlohmann
