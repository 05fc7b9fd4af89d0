#include "kafka/protocol/errors.h"

#include <algorithm>
#include <array>

namespace vrlog::kafka::protocol {
namespace {

struct ErrorDescription {
  std::string_view name = "UnnamedError";
  KafkaError error;
  bool is_retriable = false;
};

#define VRLOG_DESCRIBE_ERROR(name, code, is_retriable) \
  ErrorDescription{#name, k##name, is_retriable},
constexpr std::array kDescriptions{VRLOG_KAFKA_ERRORS(VRLOG_DESCRIBE_ERROR)};

ErrorDescription describe_error(KafkaError error) {
  const auto* description = std::ranges::find(kDescriptions, error, &ErrorDescription::error);
  return description == kDescriptions.end() ? ErrorDescription{} : *description;
}

}  // namespace

std::string_view get_error_name(KafkaError error) { return describe_error(error).name; }

bool is_retriable(KafkaError error) { return describe_error(error).is_retriable; }

}  // namespace vrlog::kafka::protocol
