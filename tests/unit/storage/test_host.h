#pragma once

#include "storage/node_store.h"
#include "storage/shard_store.h"

namespace vrlog::storage {

inline GroupId make_group(std::uint32_t partition) { return {kFirstUserTopic, partition}; }

// What one replica has been promised by its store. It outlives crashes.
struct ExpectedReplica {
  // log[i] has op i + 1.
  std::vector<format::Entry> log;
  Op durable_op;
  View durable_view;
  Op durable_checkpoint;
  // False while the creation or removal is incomplete.
  bool must_exist = false;
};

using ExpectedReplicas = std::map<GroupId, ExpectedReplica>;

// Drives the first shard of a started directory as a node does, and records each completion.
class TestHost final : public ShardListener {
 public:
  TestHost(io::EventLoop& loop, DataDirectory& directory, ExpectedReplicas& expected);

  ShardStore& get_store() { return store_; }
  NodeStore& get_node_store() { return node_store_; }
  bool has_replica(GroupId group) const { return replicas_.contains(group); }
  // No call is waiting for its completion.
  bool is_idle() const;

  void create_replica(GroupId group);
  void remove_replica(GroupId group);
  void append_entry(GroupId group, std::size_t body_size);
  void apply_entries(GroupId group);
  void advance_view(GroupId group);
  void start_checkpoint(GroupId group);

  // The version of new entries, states and checkpoints.
  FormatVersion version = format::kFormat1;
  // New entries name their predecessor's checksum as parent, and not a random one.
  bool should_link_entries = false;
  std::optional<Error> fatal_error;
  std::set<GroupId> resumed_groups;

 private:
  struct Replica {
    format::DurableState state;
    Op applied;
    int pending_write_count = 0;
  };
  struct PendingEntry {
    WalSequence sequence = 0;
    GroupId group;
    Op op;
  };

  CheckpointOptions make_checkpoint_options(const Replica& replica);
  void write_state(GroupId group);
  void forget_replica(GroupId group);

  void handle_entries_durable(WalSequence sequence) override;
  void handle_checkpoint_needed(GroupId group) override { start_checkpoint(group); }
  void handle_disk_full_changed(bool /*is_full*/) override {}
  void handle_backlog_cleared(GroupId group) override { resumed_groups.insert(group); }
  void handle_fatal_error(const Error& error) override { fatal_error = error; }

  io::EventLoop& loop_;
  ExpectedReplicas& expected_;
  std::map<GroupId, Replica> replicas_;
  std::map<GroupId, int> pending_change_counts_;
  std::deque<PendingEntry> pending_entries_;
  NodeStore node_store_;
  ShardStore store_;
};

// The checkpoint content that TestHost writes.
Buffer make_checkpoint_content(format::EntryId entry);
Buffer make_run_content(const RecordRun& run);

}  // namespace vrlog::storage
