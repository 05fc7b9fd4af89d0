#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include <array>
#include <atomic>
#include <mutex>

#include "base/log_output.h"

namespace vrlog {
namespace {

std::atomic<LogLevel> minimum_level{LogLevel::kInfo};
thread_local LogSink thread_sink;

class OutputSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    write_log_output({line.data(), line.size()});
  }
  void flush_() override {}
};

spdlog::logger make_logger() {
  spdlog::logger logger("vrlog", std::make_shared<OutputSink>());
  logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l pid=%P %v",
                     spdlog::pattern_time_type::utc);
  logger.set_level(spdlog::level::debug);
  return logger;
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

void set_thread_log_sink(LogSink sink) { thread_sink = std::move(sink); }

void write_log_line(LogLevel level, fmt::string_view pattern, fmt::format_args arguments) {
  if (level < minimum_level.load(std::memory_order_relaxed)) return;
  const std::string line = fmt::vformat(pattern, arguments);
  if (thread_sink) {
    thread_sink(level, line);
    return;
  }
  constexpr std::array kLevels{spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                               spdlog::level::err};
  static spdlog::logger logger = make_logger();
  logger.log(kLevels.at(static_cast<std::size_t>(level)), line);
}

}  // namespace vrlog
