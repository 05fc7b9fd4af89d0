#include "test_host.h"

#include "format/features.h"

namespace vrlog::storage {

Buffer make_checkpoint_content(format::EntryId entry) {
  return format::encode_value(entry, format::kFormat1);
}

Buffer make_run_content(const RecordRun& run) {
  return Buffer::copy_from(to_bytes(fmt::format("records [{}, {})", run.start, run.end)));
}

TestHost::TestHost(io::EventLoop& loop, DataDirectory& directory, ExpectedReplicas& expected)
    : loop_(loop),
      expected_(expected),
      node_store_(loop, directory, [this](const Error& error) { fatal_error = error; }),
      store_(loop, directory.shards[0], *this) {
  for (const RecoveredReplica& recovered : directory.shards[0].replicas) {
    if (!recovered.state) continue;
    Replica& replica = replicas_[recovered.group];
    replica = {.state = *recovered.state, .applied = recovered.state->checkpoint.entry.op};
    // The next state declares the replica repaired.
    replica.state.damage = {};
  }
}

bool TestHost::is_idle() const {
  return pending_entries_.empty() && pending_change_counts_.empty() &&
         std::ranges::all_of(replicas_,
                             [](const auto& item) { return item.second.pending_write_count == 0; });
}

void TestHost::forget_replica(GroupId group) {
  replicas_.erase(group);
  expected_[group] = {};
  ++pending_change_counts_[group];
  std::erase_if(pending_entries_, [&](const PendingEntry& entry) { return entry.group == group; });
}

void TestHost::create_replica(GroupId group) {
  forget_replica(group);
  const format::Member identity{NodeId{1}, Incarnation{1 + group.partition}};
  const format::DurableState state{.group = group,
                                   .identity = identity,
                                   .format_version = version,
                                   .membership = {.members = {identity}}};
  store_.create_replica(state, [this, state] {
    if (--pending_change_counts_[state.group] > 0) return;
    pending_change_counts_.erase(state.group);
    replicas_[state.group].state = state;
    expected_[state.group].must_exist = true;
  });
}

void TestHost::remove_replica(GroupId group) {
  forget_replica(group);
  store_.remove_replica(group, [this, group] {
    if (--pending_change_counts_[group] > 0) return;
    pending_change_counts_.erase(group);
    expected_.erase(group);
  });
}

void TestHost::append_entry(GroupId group, std::size_t body_size) {
  std::vector<format::Entry>& log = expected_[group].log;
  const Checksum parent =
      should_link_entries && !log.empty() ? log.back().checksum : Checksum{loop_.generate_random()};
  log.push_back(
      format::make_entry({.group = group,
                          .op = Op{log.size() + 1},
                          .parent = parent,
                          .body = Buffer::copy_from(to_bytes(std::string(body_size, 'x')))},
                         version));
  pending_entries_.push_back({store_.append_entry(log.back()), group, log.back().op});
}

void TestHost::apply_entries(GroupId group) {
  const ExpectedReplica& expected = expected_[group];
  for (Op& applied = replicas_.at(group).applied; applied < expected.durable_op; ++applied) {
    store_.mark_applied(expected.log[applied.value]);
  }
}

void TestHost::advance_view(GroupId group) {
  ++replicas_.at(group).state.view;
  write_state(group);
}

void TestHost::start_checkpoint(GroupId group) {
  Replica& replica = replicas_.at(group);
  if (replica.applied == Op{}) return;
  const format::EntryId entry = expected_[group].log[replica.applied.value - 1].get_id();
  ++replica.pending_write_count;
  CheckpointOptions options = make_checkpoint_options(replica);
  const Offset end_offset(!has_feature(version, Feature::kCheckpointLog) ? 0 : entry.op.value);
  store_.write_checkpoint(
      group, entry, end_offset, {make_checkpoint_content(entry), version},
      [this, group, &replica](format::CheckpointId id) {
        --replica.pending_write_count;
        replica.state.checkpoint = id;
        write_state(group);
      },
      std::move(options));
}

// Each entry stands for one record. Most checkpoints of the log are deltas, and carry a run.
CheckpointOptions TestHost::make_checkpoint_options(const Replica& replica) {
  const GroupId group = replica.state.group;
  const format::CheckpointId& parent = replica.state.checkpoint;
  CheckpointOptions options;
  if (replica.applied.value % 5 == 0 || replica.applied == parent.entry.op) return options;
  if (store_.can_extend_checkpoint(group, parent, version)) options.parent = parent;
  if (const auto carried = store_.pin_carried_records(group, version)) {
    RecordRun run{.start = carried->second, .end = Offset(replica.applied.value)};
    if (run.start < run.end) run.batches = make_run_content(run);
    options.carried = CarriedRecords{.keeps_pinned_runs = true, .run = run};
  }
  return options;
}

void TestHost::write_state(GroupId group) {
  Replica& replica = replicas_.at(group);
  const std::vector<format::Entry>& log = expected_[group].log;
  replica.state.log_head = log.empty() ? format::EntryId{} : log.back().get_id();
  replica.state.format_version = version;
  ++replica.pending_write_count;
  store_.write_state(replica.state, [this, &replica, state = replica.state] {
    --replica.pending_write_count;
    expected_[state.group].durable_view = state.view;
    expected_[state.group].durable_checkpoint = state.checkpoint.entry.op;
  });
}

void TestHost::handle_entries_durable(WalSequence sequence) {
  for (; !pending_entries_.empty() && pending_entries_.front().sequence <= sequence;
       pending_entries_.pop_front()) {
    expected_[pending_entries_.front().group].durable_op = pending_entries_.front().op;
  }
}

}  // namespace vrlog::storage
