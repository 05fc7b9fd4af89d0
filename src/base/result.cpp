#include "base/result.h"

namespace vrlog {

Error format_error(ErrorCode code, fmt::string_view pattern, fmt::format_args arguments) {
  return Error{.code = code, .message = fmt::vformat(pattern, arguments)};
}

}  // namespace vrlog
