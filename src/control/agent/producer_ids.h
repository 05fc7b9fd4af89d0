#pragma once

#include <deque>

#include "control/agent/metadata_cache.h"
#include "control/stored_types.h"

namespace vrlog::control {

// Issues producer IDs of the form (block << 32) + index. The block follows from the metadata
// version that registered a process, so it is unique with no further agreement. A process that
// cannot register continues in its predecessor's block, above the index that is reserved on disk,
// or after a reboot in a random block.
class ProducerIdAllocator {
 public:
  using Callback = Function<void(Result<std::int64_t>)>;

  ProducerIdAllocator(AgentContext& context, MetadataCache& cache);

  void allocate_id(Callback on_done);

 private:
  void watch_metadata();
  void start_block(MetadataVersion block);
  void serve_waiters();
  void reserve_ids();
  void handle_timeout();

  AgentContext& context_;
  MetadataCache& cache_;
  // The durable reservation in the current block.
  ProducerIdFile reservation_;
  std::uint64_t next_index_ = 0;
  // The last registration of this process that has started a block.
  MetadataVersion registration_version_;
  // False while the process waits for a block of its own, which is safe even on a disk that was
  // rolled back.
  bool can_use_block_ = false;
  bool is_writing_ = false;
  FormatVersion file_version_;
  std::deque<Callback> waiters_;
  std::unique_ptr<io::Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace vrlog::control
