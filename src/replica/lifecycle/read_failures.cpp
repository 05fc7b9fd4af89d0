#include "base/log.h"
#include "replica/lifecycle/replica_set.h"

// The part of ReplicaSet that detects a failed disk while no WAL write is pending on it.
namespace vrlog::replica {
namespace {

constexpr Duration kTestWriteInterval = 1s;

}  // namespace

// If the whole disk is dead or hung, the test write fails or stalls too, with the consequences of
// any other write. A replica that copies records from a peer writes nothing else that has a
// timeout.
void ReplicaSet::start_test_write_if_needed(MonotonicTime now) {
  if (now < next_test_write_time_ || store_.has_write_older_than(now)) return;
  storage::ReadMonitor& reads = segment_cache_.get_read_monitor();
  const bool has_transfer = std::exchange(has_running_transfer_, false);
  if (!reads.take_error() && !has_transfer &&
      !reads.has_read_older_than(context_.options.replica.failure_timeout / 2))
    return;
  next_test_write_time_ = now + kTestWriteInterval;
  store_.start_test_write();
}

// The protocol detects a stall only by a replica's own writes, which a reader does not cause. If
// writes wait too, an entry lets it hand over, but only to a member whose disk is not stalled.
void ReplicaSet::update_unreadable_groups(MonotonicTime now) {
  const storage::ReadMonitor& reads = segment_cache_.get_read_monitor();
  const Duration timeout = context_.options.replica.failure_timeout;
  std::set<GroupId> groups = reads.list_failing_groups();
  if (store_.has_write_older_than(now - (timeout / 2))) {
    for (const GroupId group : reads.list_groups_with_read_older_than(timeout)) {
      const auto found = running_.find(group);
      if (found != running_.end()) found->second.slot->replica->probe_member_disks();
      if (unreadable_groups_.contains(group)) groups.insert(group);
    }
  } else if (reads.has_stalled_read()) {
    groups.merge(reads.list_groups_with_read_older_than(timeout));
  }
  std::vector<GroupId> changed_groups;
  std::ranges::set_symmetric_difference(unreadable_groups_, groups,
                                        std::back_inserter(changed_groups));
  unreadable_groups_ = std::move(groups);
  for (const GroupId group : changed_groups) {
    const auto found = running_.find(group);
    if (found == running_.end()) continue;
    if (unreadable_groups_.contains(group)) log_warning("event=reads_failing group={}", group);
    update_replica_willingness(*found->second.slot);
  }
}

void ReplicaSet::detect_read_failures(MonotonicTime now) {
  segment_cache_.get_read_monitor().advance_time(context_.options.tick_interval);
  start_test_write_if_needed(now);
  update_unreadable_groups(now);
}

}  // namespace vrlog::replica
