#pragma once

#include "format/envelope.h"
#include "format/features.h"

namespace vrlog::node {

// reporter, a peer of node, has found it silent. Each receiver passes the notice on.
struct SilenceNotice {
  static constexpr format::FrameType kFrameType{0x0720};
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kHealthReports);

  NodeId node;
  NodeId reporter;

  static void visit_fields(auto& self, auto& field) {
    field("node", self.node);
    field("reporter", self.reporter);
  }
};

}  // namespace vrlog::node
