#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "cli/mirror/record_copier.h"

namespace vrlog::cli {

// Divides the partitions among up to --threads copiers. Its destructor stops them.
class CopierPool {
 public:
  // target has no connection yet. positions are those of tracker.
  Result<> start_copiers(MirrorContext& context, const TargetCluster& target,
                         ProgressTracker& tracker, const CopyPositions& positions);
  // Returns whether all copiers finish within timeout, or the first error of one.
  MirrorResult<bool> wait_for_completion(Duration timeout);

 private:
  void run_copier(RecordCopier& copier, const std::stop_token& stop);

  AnchorTable anchors_;
  std::list<RecordCopier> copiers_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::size_t finished_count_ = 0;
  MirrorResult<> result_;
  std::vector<std::jthread> threads_;
};

}  // namespace vrlog::cli
