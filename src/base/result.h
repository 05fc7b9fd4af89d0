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

// Tells apart the errors of one ErrorCode, wherever a caller acts on the difference. No code may
// match a message instead. Nodes exchange the values, so they never change.
enum class ErrorCause : std::uint8_t {
  kNone,
  // A file of a data directory cannot be used.
  kStoredFile,
  kDamagedRecords,
  // The node runs no replica of the group.
  kNoReplica,
  // The topic with the given name has another ID.
  kTopicId,
  // The control group has refused this argument of a topic.
  kTopicName,
  kPartitionCount,
  kAssignments,
  // A later change has ended the upgrade or format change that the call polls.
  kEndedProcess,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
  ErrorCause cause = ErrorCause::kNone;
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

template <typename... Arguments>
[[nodiscard, gnu::cold]] tl::unexpected<Error> make_error(
    ErrorCode code, ErrorCause cause, fmt::format_string<const Arguments&...> pattern,
    const Arguments&... arguments) {
  tl::unexpected<Error> error = make_error(code, pattern, arguments...);
  error.value().cause = cause;
  return error;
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
