#pragma once

#include <gmock/gmock.h>

#include "simulated_group.h"

namespace vrlog::vsr {

inline constexpr NodeId kNode1{1};
inline constexpr NodeId kNode2{2};
inline constexpr NodeId kNode3{3};
inline constexpr NodeId kNode4{4};
inline constexpr NodeId kNode5{5};

inline constexpr Duration kStateWriteTime = 800us;

inline format::Membership make_membership(std::uint32_t epoch) {
  return {.epoch = MembershipEpoch{epoch}, .members = {{kNode1}, {kNode2}, {kNode3}}};
}

// All times are simulated, so a bound counts protocol steps and timeouts, not machine speed. By
// default a frame takes 50 us, an entry write 200 us and a write of the durable record 800 us.
class GroupFixture : public testing::Test {
 protected:
  // Returns a converged group that node 1 leads.
  SimulatedGroup& start_group(const GroupOptions& options = {}) {
    group_.emplace(options);
    EXPECT_TRUE(group_->commit_command(1s));
    expect_convergence();
    return *group_;
  }

  void expect_convergence() {
    EXPECT_TRUE(group_->run_until([&] { return group_->is_converged(); }, 20s))
        << group_->describe_replicas();
  }

  void commit_commands(int count) {
    for (int index = 0; index < count; ++index) ASSERT_TRUE(group_->commit_command(5s));
  }

  // Proposes on the leader at every interval, and records the longest time between two commits.
  void generate_load(Duration interval) {
    const MonotonicTime now = group_->get_time();
    if (group_->checker.get_commit() > last_commit_) last_commit_time_ = now;
    last_commit_ = group_->checker.get_commit();
    longest_stall = std::max(longest_stall, now - last_commit_time_);
    if (group_->find_leader() != NodeId{}) group_->propose_command(group_->find_leader());
    group_->schedule_event(now + interval, [=, this] { generate_load(interval); });
  }

  void crash_all_nodes() {
    for (SimulatedNode& node : group_->nodes) node.crash_process();
  }

  void start_nodes(std::initializer_list<NodeId> ids) {
    for (const NodeId id : ids) group_->get_node(id).start_process();
  }

  void set_willing_to_lead(NodeId id, bool is_willing) {
    group_->get_node(id).call_replica(
        [&](Replica& replica, MonotonicTime now) { replica.set_willing_to_lead(is_willing, now); });
  }

  DiskImage& get_disk(NodeId id) { return *group_->get_node(id).get_disk(); }
  View get_view(NodeId id) { return group_->get_replica(id).get_view().view; }

  Duration longest_stall{};

 private:
  std::optional<SimulatedGroup> group_;
  Op last_commit_;
  MonotonicTime last_commit_time_;
};

}  // namespace vrlog::vsr
