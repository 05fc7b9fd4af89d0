#pragma once

#include "node/shard_set.h"

namespace vrlog::node {

// Tells every kafka::Server of a node which nodes its clients should leave: silent and slow peers,
// and this node once it is drained or slow. It runs on shard 0.
class ClientMigration {
 public:
  ClientMigration(const NodeOptions& options, net::ProcessId process_id, const ShardSet& shards);

 private:
  void handle_tick();
  void select_watched_nodes();
  void pass_on_notice(SilenceNotice notice);
  void publish_state();

  const NodeOptions& options_;
  net::ProcessId process_id_;
  const ShardSet& shards_;
  Shard& first_shard_ = *shards_.shards.front();
  std::unique_ptr<io::Timer> timer_ = shards_.loop.create_timer([this] { handle_tick(); });
  MonotonicTime boot_time_ = shards_.loop.get_monotonic_time();
  std::uint64_t tick_count_ = 0;
  MonotonicTime next_notice_time_ = MonotonicTime::min();
  // As the servers have them.
  std::set<NodeId> avoided_nodes_;
  std::set<NodeId> silent_nodes_;
  std::set<NodeId> lost_majority_;
  bool is_shedding_ = false;
};

}  // namespace vrlog::node
