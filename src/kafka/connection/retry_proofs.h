#pragma once

#include <map>

#include "base/ids.h"

namespace vrlog::kafka {

// The requests of one connection that a partition::ConnectionFence has refused. A client repeats a
// request only after its response, so the repetition was sent after the refusal.
class RetryProofs {
 public:
  // Call it when the refusal is sent. request identifies what a repetition has in common.
  void record_refusal(Checksum request, std::uint64_t fence_version) {
    if (versions_.size() == kMaxCount) versions_.erase(versions_.begin());
    versions_[request] = fence_version;
  }

  bool is_empty() const { return versions_.empty(); }

  // Returns the partition::Sender::proven_version of request.
  std::uint64_t take_version(Checksum request) {
    const auto node = versions_.extract(request);
    return node ? node.mapped() : 0;
  }

 private:
  static constexpr std::size_t kMaxCount = 4096;

  std::map<Checksum, std::uint64_t> versions_;
};

}  // namespace vrlog::kafka
