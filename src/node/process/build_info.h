#pragma once

#include <string>

namespace vrlog::node {

struct BuildInfo {
  // The release, such as "1.0.0".
  std::string version;
  // The linker's hash of the executable, in hexadecimal.
  std::string id;

  static void visit_fields(auto& self, auto& field) {
    field("version", self.version);
    field("id", self.id);
  }
};

BuildInfo get_build_info();

}  // namespace vrlog::node
