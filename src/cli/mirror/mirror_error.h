#pragma once

#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "base/result.h"

namespace vrlog::cli {

// An error, and the topic to which it is confined. An Error converts to it, but it converts to no
// Error, so TRY cannot drop the topic.
struct MirrorError {
  MirrorError(Error error, std::string topic_name = {})
      : reason(std::move(error)), topic(std::move(topic_name)) {}

  Error reason;
  // Empty if the error can concern every topic.
  std::string topic;
  // The partition of topic in which the source was seen to differ from the copy.
  std::optional<std::int32_t> diverged_index;
  // Nothing has failed, but the session has to start again.
  bool is_restart = false;
};

template <typename Value = void>
using MirrorResult = tl::expected<Value, MirrorError>;

inline tl::unexpected<MirrorError> attach_topic(const std::string& topic,
                                                tl::unexpected<Error> error) {
  return tl::unexpected(MirrorError(std::move(error.value()), topic));
}

inline tl::unexpected<MirrorError> request_restart(const std::string& topic) {
  tl::unexpected<MirrorError> error =
      attach_topic(topic, make_error(ErrorCode::kUnavailable, "topic {:?} has changed", topic));
  error.value().is_restart = true;
  return error;
}

template <typename Value>
MirrorResult<Value> attach_topic(const std::string& topic, Result<Value> result) {
  if (!result) return attach_topic(topic, tl::unexpected(std::move(result.error())));
  if constexpr (std::is_void_v<Value>) {
    return {};
  } else {
    return *std::move(result);
  }
}

}  // namespace vrlog::cli

namespace vrlog {

// For TRY.
template <typename Value>
Value take_value(cli::MirrorResult<Value>&& result) {
  if constexpr (!std::is_void_v<Value>) return *std::move(result);
}

}  // namespace vrlog
