#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace vrlog::partition {

// The commit of an append shows that no later view had started when it was proposed. This class
// follows one append at a time.
class LeadershipEvidence {
 public:
  void record_proposal(Offset end_offset, MonotonicTime now) {
    if (!proposal_) proposal_ = {end_offset, now};
  }

  void record_commit(Offset end_offset) {
    if (!proposal_ || end_offset < proposal_->end_offset) return;
    confirmed_time_ = proposal_->time;
    proposal_.reset();
  }

  bool has_led_since(MonotonicTime time) const { return confirmed_time_ >= time; }

 private:
  struct Proposal {
    Offset end_offset;
    MonotonicTime time;
  };

  std::optional<Proposal> proposal_;
  MonotonicTime confirmed_time_ = MonotonicTime::min();
};

}  // namespace vrlog::partition
