#pragma once

#include <fmt/format.h>
#include <tl/expected.hpp>

#include <cstdint>
#include <string>
#include <type_traits>
#include <utility>

namespace vrlog {

enum class ErrorCode : std::uint8_t {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kFailedPrecondition,
  kUnavailable,
  kTimeout,
  kIo,
  kNoSpace,
  // Bytes that fail their checksum or do not decode.
  kCorruption,
  // Intact bytes of a format version or schema that this build cannot read. Exit status 78.
  kUnsupportedVersion,
  // Any other reason for a node to refuse to boot or join. Exit status 78.
  kRefused,
  // The node changed its durable identity, and its process must boot again.
  kRestartRequired,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
};

template <typename Value = void>
using Result = tl::expected<Value, Error>;

Error format_error(ErrorCode code, fmt::string_view pattern, fmt::format_args arguments);

template <typename... Arguments>
[[nodiscard, gnu::cold]] tl::unexpected<Error> make_error(
    ErrorCode code, fmt::format_string<const Arguments&...> pattern,
    const Arguments&... arguments) {
  return tl::unexpected<Error>(format_error(code, pattern, fmt::make_format_args(arguments...)));
}

template <typename Value>
Value take_value(Result<Value>&& result) {
  if constexpr (!std::is_void_v<Value>) return *std::move(result);
}

}  // namespace vrlog

// Evaluates to the value of a Result, or returns its error from the enclosing function.
#define TRY(...)                                                                \
  ({                                                                            \
    auto try_result = (__VA_ARGS__);                                            \
    if (!try_result) return tl::make_unexpected(std::move(try_result.error())); \
    ::vrlog::take_value(std::move(try_result));                                 \
  })
