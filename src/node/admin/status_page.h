#pragma once

#include "node/admin/http.h"

namespace vrlog::node {

// Returns the file of the status page at path, if there is one.
std::optional<HttpResponse> find_page_file(std::string_view path);

}  // namespace vrlog::node
