#pragma once

#include "format/envelope.h"

namespace vrlog::node {

// A peer of node has found it silent. Each receiver probes node itself, and passes the notice on.
struct SilenceNotice {
  static constexpr format::FrameType kFrameType{0x0720};
  static constexpr FormatVersion kFirstVersion{5};

  NodeId node;

  static void visit_fields(auto& self, auto& field) { field("node", self.node); }
};

}  // namespace vrlog::node
