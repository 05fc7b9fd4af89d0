#include "node/admin/status_page.h"

namespace vrlog::node {
namespace {

constexpr const char* kHtml =
#include "embedded/index.html.inc"
    ;
constexpr const char* kStyleSheet =
#include "embedded/status.css.inc"
    ;
constexpr const char* kScript =
#include "embedded/status.js.inc"
    ;

}  // namespace

std::optional<HttpResponse> find_page_file(std::string_view path) {
  if (path == "/") return HttpResponse{200, "text/html; charset=utf-8", kHtml};
  if (path == "/status.css") return HttpResponse{200, "text/css; charset=utf-8", kStyleSheet};
  if (path == "/status.js") return HttpResponse{200, "text/javascript; charset=utf-8", kScript};
  return std::nullopt;
}

}  // namespace vrlog::node
