#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string_view>

#include "base/function.h"

// One line for each state change: log_info("event=view_started group={} view={}", group, view).
// Format text that a user or a peer supplied with {:?}, which quotes and escapes it.
namespace vrlog {

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError, kOff };

using LogSink = Function<void(LogLevel, std::string_view)>;

void set_log_level(LogLevel level);

// Sends the calling thread's lines to sink. A null sink restores standard error.
void set_thread_log_sink(LogSink sink);

void write_log_line(LogLevel level, fmt::string_view pattern, fmt::format_args arguments);

template <LogLevel kLevel>
struct LevelLogger {
  template <typename... Arguments>
  void operator()(fmt::format_string<const Arguments&...> pattern,
                  const Arguments&... arguments) const {
    write_log_line(kLevel, pattern, fmt::make_format_args(arguments...));
  }
};

inline constexpr LevelLogger<LogLevel::kDebug> log_debug;
inline constexpr LevelLogger<LogLevel::kInfo> log_info;
inline constexpr LevelLogger<LogLevel::kWarning> log_warning;
inline constexpr LevelLogger<LogLevel::kError> log_error;

}  // namespace vrlog
