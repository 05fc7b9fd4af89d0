#pragma once

#include "control/agent/metadata_cache.h"

namespace vrlog::control {

// Stops a process that booted from a copy of a running node's disk. The copy's metadata names the
// address of the original, so the check needs no control primary, and works for a copy of that too.
class CloneCheck {
 public:
  // Holds AgentContext::may_register false until the first probe has ended or timed out.
  CloneCheck(AgentContext& context, const MetadataCache& cache);

 private:
  void probe_registered_address();
  void finish_check();

  AgentContext& context_;
  const MetadataCache& cache_;
  io::Address registered_address_;
  std::unique_ptr<io::Timer> timeout_timer_;
  Lifetime lifetime_;
};

}  // namespace vrlog::control
