#include "test_node.h"

#include "base/log.h"

namespace vrlog::storage {
namespace {

void verify_chain(const RecoveredCheckpoint& checkpoint, const ExpectedReplica& expected,
                  bool is_damage_allowed) {
  Op previous_op;
  for (const Buffer& link : checkpoint.predecessors) {
    const auto entry = format::decode_value<format::EntryId>(link, format::kFormat1).value();
    EXPECT_LT(std::exchange(previous_op, entry.op), entry.op);
    EXPECT_EQ(entry, expected.log.at(entry.op.value - 1).get_id());
  }
  Offset end;
  for (const RecordRun& run : checkpoint.runs) {
    EXPECT_EQ(run.start, std::exchange(end, run.end));
    if (is_damage_allowed && run.batches.empty()) continue;
    EXPECT_EQ(run.batches, make_run_content(run));
  }
}

void verify_replica(const RecoveredReplica& replica, const ExpectedReplica& expected) {
  const format::DurableState& state = *replica.state;
  EXPECT_GE(state.view, expected.durable_view);
  EXPECT_GE(state.checkpoint.entry.op, expected.durable_checkpoint);
  if (state.checkpoint != format::CheckpointId{} && !replica.is_checkpoint_lost) {
    EXPECT_EQ(replica.checkpoint.value().content, make_checkpoint_content(state.checkpoint.entry));
  }
  std::set<Op> ops;
  for (const format::Entry& entry : replica.entries) {
    ASSERT_LE(entry.op.value, expected.log.size());
    ASSERT_EQ(entry.frame, expected.log[entry.op.value - 1].frame);
    ops.insert(entry.op);
  }
  if (state.damage.is_head_unknown) return;
  Op op = state.checkpoint.entry.op;
  for (const format::LostEntry& head : state.damage.lost_heads) op = std::max(op, head.id.op);
  const Op head =
      std::max({expected.durable_op, state.log_head.op, ops.empty() ? op : *ops.rbegin()});
  while (++op <= head) ASSERT_TRUE(ops.contains(op)) << "op=" << op.value << " is missing";
}

}  // namespace

void verify_promises(const RecoveredShard& shard, const ExpectedReplicas& expected,
                     bool is_damage_allowed) {
  for (const RecoveredReplica& replica : shard.replicas) {
    EXPECT_TRUE(expected.contains(replica.group)) << "a removed replica has returned";
  }
  for (const auto& [group, expected_replica] : expected) {
    if (!expected_replica.must_exist) continue;
    SCOPED_TRACE(fmt::format("group={}", group));
    const auto replica = std::ranges::find(shard.replicas, group, &RecoveredReplica::group);
    ASSERT_NE(replica, shard.replicas.end());
    ASSERT_TRUE(replica->state);
    EXPECT_TRUE(is_damage_allowed ||
                (!replica->is_checkpoint_lost && replica->state->damage == format::LogDamage{}));
    verify_replica(*replica, expected_replica);
    if (replica->checkpoint)
      verify_chain(*replica->checkpoint, expected_replica, is_damage_allowed);
  }
}

TestNode::TestNode(std::uint64_t seed) : world(seed), machine(world.add_machine("node-1")) {
  set_log_level(LogLevel::kOff);
  options.path = "/data";
  options.node_id = NodeId{1};
  options.storage = {.wal_size = kMinWalSize,
                     .min_overlapping_write_size = 0,
                     .min_available_bytes = 0,
                     .reserve_file_size = 0};
  options.storage.min_carrying_replica_count = 1;
  get_files().create_directories(options.path);
}

Result<> TestNode::boot_node() {
  machine.kill_processes();
  host.reset();
  directory = {};
  process = &machine.start_process();
  io::EventLoop& loop = process->get_loop();
  directory = TRY(inspect_directory(loop.get_disk(), options));
  TRY(start_directory(loop, directory));
  host = std::make_unique<TestHost>(loop, directory, expected);
  host->version = version;
  return {};
}

void TestNode::create_groups(std::uint32_t group_count) {
  restart_node();
  for (std::uint32_t index = 0; index < group_count; ++index)
    host->create_replica(make_group(index));
  wait_until_idle();
}

void TestNode::restart_node() {
  machine.power_off();
  const Result<> result = boot_node();
  CHECK(result, "{}", result.error().message);
}

void TestNode::close_store() {
  bool is_closed = false;
  host->get_store().close_store([&] { is_closed = true; });
  EXPECT_TRUE(world.run_until([&] { return is_closed || !process->is_alive(); }));
}

void TestNode::wait_until_idle() {
  EXPECT_TRUE(world.run_until([&] { return host->is_idle() || !process->is_alive(); }));
}

std::uint64_t TestNode::write_entries(std::initializer_list<std::uint32_t> partitions,
                                      std::size_t body_size) {
  const WalPosition position = host->get_store().get_wal_position();
  for (const std::uint32_t partition : partitions)
    host->append_entry(make_group(partition), body_size);
  wait_until_idle();
  return position % options.storage.wal_size;
}

void TestNode::damage_block(std::string_view path, std::uint64_t position) {
  get_files().overwrite_bytes(path, position, to_bytes(std::string(io::kBlockSize, '?')));
}

const RecoveredReplica& TestNode::get_recovered(std::uint32_t partition) const {
  const std::vector<RecoveredReplica>& replicas = directory.shards.at(0).replicas;
  const auto found = std::ranges::find(replicas, make_group(partition), &RecoveredReplica::group);
  CHECK(found != replicas.end(), "partition={}", partition);
  return *found;
}

const format::LogDamage& TestNode::get_damage(std::uint32_t partition) const {
  return get_recovered(partition).state.value().damage;
}

std::vector<std::uint64_t> TestNode::get_recovered_ops(std::uint32_t partition) const {
  std::vector<std::uint64_t> ops;
  for (const format::Entry& entry : get_recovered(partition).entries) ops.push_back(entry.op.value);
  return ops;
}

}  // namespace vrlog::storage
