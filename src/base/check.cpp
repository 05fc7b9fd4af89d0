#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace vrlog {

void abort_with_message(const char* file, int line, const char* condition, fmt::string_view pattern,
                        fmt::format_args arguments) {
  fmt::print(stderr, "{}:{}: CHECK({}) failed: {}\n", file, line, condition,
             fmt::vformat(pattern, arguments));
  std::abort();
}

}  // namespace vrlog
