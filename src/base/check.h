#pragma once

#include <fmt/format.h>

namespace vrlog {

[[noreturn]] void abort_with_message(const char* file, int line, const char* condition,
                                     fmt::string_view pattern, fmt::format_args arguments);

template <typename... Arguments>
[[noreturn, gnu::cold]] void fail_check(const char* file, int line, const char* condition,
                                        fmt::format_string<const Arguments&...> pattern = "",
                                        const Arguments&... arguments) {
  abort_with_message(file, line, condition, pattern, fmt::make_format_args(arguments...));
}

}  // namespace vrlog

// Aborts the process if an invariant is false, in every build type. Never use it on input.
#define CHECK(condition, ...)                        \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::vrlog::fail_check(__FILE__, __LINE__, #condition __VA_OPT__(, ) __VA_ARGS__))
