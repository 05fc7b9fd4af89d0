#pragma once

#include "base/result.h"
#include "node/process/messages.h"

namespace vrlog::node {

// Whoever has asked a node to upgrade: a `node upgrade` command or a roll.
class UpgradeRequester {
 public:
  virtual ~UpgradeRequester() = default;

  // Becomes readable when the requester ends. -1 if there is none.
  virtual int get_descriptor() const = 0;
  // If false, an upgrade that has not released its storage yet is cancelled.
  virtual bool is_still_requested() = 0;
  // If false, a node that votes in no group needs no permit while the control group is unavailable.
  virtual bool requires_control_group() const = 0;
  virtual void report_progress(const UpgradeProgress& progress) = 0;
  // The cause is ErrorCause::kEndedProcess if the upgrade was cancelled.
  virtual void report_failure(const Error& error) = 0;
};

}  // namespace vrlog::node
