#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "test_replica.h"

namespace vrlog::partition {
namespace {

// Applies random appends, retention, state transfers, crashes and damage to a backup.
class RandomHistory {
 public:
  RandomHistory(std::uint64_t seed, bool has_damage)
      : world_(seed), random_(seed), has_damage_(has_damage) {
    primary_.set_config(
        {.retention_bytes = 3000 + pick_below(30'000), .segment_bytes = 500 + pick_below(6000)});
    backup_.set_config({.segment_bytes = 500 + pick_below(6000)});
    primary_.start_view();
    if (pick_below(2) == 0) return;
    // The backup then defers compression, and its rewrites overlap the other steps.
    backup_.options.write_buffer_size = 4096;
    backup_.options.max_read_ahead_count = 2;
    backup_.options.overload_duration = 1ms;
    backup_.reopen_partition();
  }

  void run_step() {
    switch (pick_below(15)) {
      case 0:
        return primary_.run_tick(pick_below(3) * 3s);
      case 1:
        return backup_.copy_entries_from(primary_);
      case 2:
        RC_ASSERT(backup_.write_checkpoint());
        return;
      case 3:
        if (pick_below(2) == 0) backup_.machine.power_off();
        return backup_.restart_replica();
      case 4:
        return transfer_state();
      case 5:
        return damage_file();
      case 6:
        return check_read();
      case 7:
        return start_repair();
      case 8:
        return world_.run_for(pick_below(2000) * 1us);
      case 9:
        return primary_.set_format(std::array{2, 3, 6, 6}.at(pick_below(4)));
      case 10:
        primary_.run_query(
            DeleteRecordsRequest{primary_.partition->get_offset_range().start + pick_below(9)});
        return;
      default:
        for (std::int64_t count = pick_below(8); count > 0; --count) {
          primary_.append_batch(make_batch(1 + pick_below(6), {}, pick_below(1000)));
        }
    }
  }

  // Deletes all records, and moves the log forward as a mirror does.
  void skip_offsets() {
    const TopicConfig config = primary_.config;
    const Offset end = primary_.partition->get_offset_range().end;
    primary_.set_format(5);
    primary_.run_query(DeleteRecordsRequest{end});
    primary_.set_config({.is_mirror_target = true});
    const auto offset_count =
        static_cast<std::int32_t>(1 + pick_below(pick_below(2) == 0 ? 5 : INT32_MAX));
    RC_ASSERT(primary_.append_batch(make_skip_batch(end, offset_count)).status == Status::kOk);
    primary_.set_config(config);
  }

  void check_convergence() {
    backup_.copy_entries_from(primary_);
    RC_ASSERT(backup_.write_checkpoint());
    repair_backup();
    backup_.machine.power_off();
    backup_.restart_replica();
    // A cached index or unsynced pages can hide a lost file until the power is cut.
    repair_backup();
    // Each repair must be durable.
    backup_.machine.power_off();
    backup_.restart_replica();
    RC_ASSERT(backup_.save_snapshot() == primary_.save_snapshot());
    RC_ASSERT(backup_.read_stored_batches() ==
              primary_.get_committed_batches(primary_.partition->get_offset_range().start));
    RC_ASSERT(wrong_read_count_ == 0);
  }

 private:
  std::int64_t pick_below(std::uint64_t limit) {
    return static_cast<std::int64_t>(random_() % limit);
  }

  void repair_backup() {
    // The first call only finishes the pass that start_repair began.
    backup_.run_scrub_pass();
    backup_.run_scrub_pass();
    RC_ASSERT(has_damage_ || !backup_.get_store().find_damaged_range());
    for (int attempt = 0; attempt < 1000; ++attempt) backup_.repair_from(primary_);
    RC_ASSERT(!backup_.get_store().find_damaged_range() && !backup_.host.fatal_error);
  }

  // Imports some chunks, and installs the primary's snapshot if they reach its end.
  void transfer_state() {
    const vsr::OffsetRange range = primary_.get_store().get_stored_range();
    for (std::int64_t count = pick_below(10); count > 0; --count) {
      const Offset offset = std::max(backup_.get_store().get_stored_range().end, range.start);
      if (offset < range.end) {
        RC_ASSERT(backup_.import_chunk(*primary_.export_chunk(offset)).has_value());
        continue;
      }
      RC_ASSERT(backup_.write_checkpoint());
      backup_.entries = primary_.entries;
      backup_.checkpoint_entry_count = primary_.entries.size();
      backup_.checkpoint = primary_.save_snapshot();
      RC_ASSERT(backup_.partition->load_snapshot(backup_.checkpoint, format::kSupportedVersions.max)
                    .has_value());
      return;
    }
  }

  void damage_file() {
    const std::vector<std::string> paths = backup_.list_files("");
    if (!has_damage_ || paths.empty()) return;
    const std::string& path = paths[pick_below(paths.size())];
    const std::uint64_t size = backup_.file_system.get_file_size(path);
    const std::int64_t kind = pick_below(4);
    if (kind == 0 || size == 0) return backup_.file_system.remove_tree(path);
    if (kind == 1) return backup_.file_system.truncate_file(path, pick_below(size));
    backup_.file_system.flip_bit(path, pick_below(size));
  }

  // The read and the repair overlap the steps that follow.
  void check_read() {
    const vsr::OffsetRange range = backup_.get_store().get_stored_range();
    const Offset offset = range.start + pick_below(range.end - range.start + 1);
    backup_.get_store().read_chunk(offset, pick_below(8000),
                                   [this, offset](const Result<vsr::RecordChunk>& chunk) {
                                     if (!chunk) return;
                                     const Buffer expected = primary_.get_committed_batches(offset);
                                     if (chunk->bytes != expected.slice(0, chunk->bytes.size()))
                                       ++wrong_read_count_;
                                   });
  }

  void start_repair() {
    const std::optional<vsr::OffsetRange> range = backup_.get_store().find_damaged_range();
    if (!range) return backup_.get_store().scrub_records(5000, [](std::size_t) {});
    if (const Result<vsr::RecordChunk> chunk =
            primary_.export_chunk(range->start, pick_below(1500))) {
      backup_.get_store().repair_chunk(*chunk, [](const Result<>&) {});
    }
  }

  environment::World world_;
  std::mt19937_64 random_;
  bool has_damage_;
  int wrong_read_count_ = 0;
  TestReplica primary_{world_, "primary"};
  TestReplica backup_{world_, "backup"};
};

RC_GTEST_PROP(RandomHistoryTest, BackupConvergesToCommittedBatches, (bool has_damage)) {
  const auto seed = *rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<std::uint64_t>()));
  RandomHistory history(seed, has_damage);
  for (int count = *rc::gen::inRange(0, 300); count > 0; --count) history.run_step();
  history.check_convergence();
}

RC_GTEST_PROP(RandomHistoryTest, BackupFollowsSkippedOffsets, (bool has_damage)) {
  const auto seed = *rc::gen::noShrink(rc::gen::resize(100, rc::gen::arbitrary<std::uint64_t>()));
  RandomHistory history(seed, has_damage);
  for (int skip_count = 0; skip_count < 4; ++skip_count) {
    history.skip_offsets();
    for (int count = *rc::gen::inRange(0, 40); count > 0; --count) history.run_step();
  }
  history.check_convergence();
}

}  // namespace
}  // namespace vrlog::partition
