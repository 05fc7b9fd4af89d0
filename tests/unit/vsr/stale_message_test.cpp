// One replica and scripted peers, for interleavings that random schedules rarely produce. Most
// replay the decisive step of a counterexample from spec/.
#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

// The replica is on node 2, so it leads views 1 and 4. Its writes complete at once.
class StaleMessages : public testing::Test, private Effects {
 protected:
  void start_replica() {
    replica.emplace(options, static_cast<Effects&>(*this), boot);
    replica->start_protocol({});
    complete_writes();
  }

  // Puts op 1 of view 0 into the WAL.
  format::EntryId store_first_entry(format::EntryKind kind, Buffer body = {}) {
    boot.entries.push_back(
        format::make_entry({.op = Op{1}, .kind = kind, .body = std::move(body)}, format::kFormat1));
    return boot.entries.back().get_id();
  }

  // Returns a heartbeat that echoes the last nonce that sender received.
  Heartbeat make_heartbeat(NodeId sender, std::uint32_t view,
                           decltype(Heartbeat::view_message) view_message = {}) {
    return {.sequence = ++sequence_,
            .echoed_nonce = sent_heartbeats.at(sender).nonce,
            .hears_receiver = true,
            .view = {.view = View{view}},
            .vote_scope = VoteScope::kMajority,
            .view_message = view_message};
  }

  void deliver_message(NodeId sender, const auto& message) {
    const Buffer frame = format::encode_frame(message, format::kFormat1);
    ASSERT_TRUE(replica->handle_frame(sender, format::parse_frame(frame).value(), {}));
    complete_writes();
  }

  void report_views(std::uint32_t view) {
    for (const NodeId id : {kNode1, kNode3}) deliver_message(id, make_heartbeat(id, view));
  }

  ReplicaOptions options{.boot_wait = 0s, .cold_start_quorum = ColdStartQuorum::kMajority};
  BootState boot{.durable = make_founder_state({}, {kNode2}, make_membership(0), format::kFormat1),
                 .boot_id = 100};
  std::optional<Replica> replica;
  std::map<NodeId, Heartbeat> sent_heartbeats;
  std::size_t prepare_ok_count = 0;

 private:
  void send_frame(NodeId /*node*/, const Buffer& frame) override {
    if (format::parse_envelope(frame).value().type == PrepareOk::kFrameType) ++prepare_ok_count;
  }
  void write_entry(const format::Entry& /*entry*/) override { ++pending_entry_count_; }
  void write_state(const format::DurableState& /*state*/) override { is_state_pending_ = true; }
  void request_state_transfer(NodeId /*donor*/) override {}

  void complete_writes() {
    while (pending_entry_count_ > 0 || is_state_pending_) {
      replica->handle_entries_durable(std::exchange(pending_entry_count_, 0), {});
      if (std::exchange(is_state_pending_, false)) replica->handle_state_durable({});
    }
    replica->collect_heartbeats(
        {}, [&](NodeId node, const Heartbeat& heartbeat) { sent_heartbeats[node] = heartbeat; });
  }

  std::size_t pending_entry_count_ = 0;
  bool is_state_pending_ = false;
  std::uint64_t sequence_ = 0;
};

TEST_F(StaleMessages, StartViewFromBeforeTheBootDoesNotEndRecovery) {
  boot.durable.damage.is_head_unknown = true;
  start_replica();
  Heartbeat stale_heartbeat = make_heartbeat(kNode1, 0, StartView{});
  stale_heartbeat.echoed_nonce = 7;
  deliver_message(kNode1, stale_heartbeat);
  EXPECT_EQ(replica->get_role(), Role::kRecovering);
  deliver_message(kNode1, make_heartbeat(kNode1, 0, StartView{}));
  EXPECT_EQ(replica->get_role(), Role::kBackup);
}

TEST_F(StaleMessages, StartViewTruncatesNoLaterEntryOfItsOwnView) {
  const format::EntryId id = store_first_entry(format::EntryKind::kViewStart);
  start_replica();
  deliver_message(kNode1, make_heartbeat(kNode1, 0, StartView{}));
  EXPECT_EQ(replica->get_role(), Role::kBackup);
  EXPECT_EQ(replica->get_durable_state().log_head, id);
}

TEST_F(StaleMessages, VoteOfAnEarlierBootDoesNotCount) {
  start_replica();
  report_views(0);
  const Heartbeat delayed_vote = make_heartbeat(kNode1, 1, DoViewChange{});
  Heartbeat heartbeat = make_heartbeat(kNode1, 0);
  heartbeat.boot_id = 1;
  deliver_message(kNode1, heartbeat);
  deliver_message(kNode1, delayed_vote);
  EXPECT_EQ(replica->get_role(), Role::kViewChange);
  deliver_message(kNode3, make_heartbeat(kNode3, 1, DoViewChange{}));
  EXPECT_EQ(replica->get_role(), Role::kPrimary);
}

TEST_F(StaleMessages, AcknowledgementFromAnEarlierViewCommitsNothing) {
  const format::EntryId id = store_first_entry(format::EntryKind::kViewStart);
  start_replica();
  report_views(0);
  deliver_message(kNode3, make_heartbeat(kNode3, 4, DoViewChange{}));
  deliver_message(kNode1, PrepareOk{.view = {.view = View{1}}, .head = id});
  EXPECT_EQ(replica->get_status().commit, Op{});
  deliver_message(kNode1, PrepareOk{.view = {.view = View{4}}, .head = id});
  EXPECT_EQ(replica->get_status().commit, id.op);
}

// Node 4 is in another group with the same ID and view, and has a shorter log.
TEST_F(StaleMessages, AcknowledgementBelowTheCachedLogMakesNoLearnerCaughtUp) {
  const format::EntryId head{.op = Op{5}, .checksum = Checksum{5}};
  boot.durable.checkpoint.entry = boot.durable.log_head = head;
  start_replica();
  report_views(0);
  deliver_message(kNode4, Heartbeat{.sequence = 1});
  deliver_message(kNode4, make_heartbeat(kNode4, 0));
  deliver_message(kNode3, make_heartbeat(kNode3, 1, DoViewChange{.head = head}));
  const auto acknowledge_entry = [&](format::EntryId id) {
    Heartbeat heartbeat = make_heartbeat(kNode4, 1, StartViewOk{id});
    heartbeat.can_acknowledge = true;
    deliver_message(kNode4, heartbeat);
  };
  acknowledge_entry({.op = Op{3}});
  ASSERT_EQ(replica->get_role(), Role::kPrimary);
  ASSERT_EQ(replica->get_progress().back().identity.node, kNode4);
  EXPECT_FALSE(replica->get_progress().back().is_caught_up);
  acknowledge_entry(replica->find_entry(replica->get_status().head)->get_id());
  EXPECT_TRUE(replica->get_progress().back().is_caught_up);
}

TEST_F(StaleMessages, BootedReplicaLeadsNoViewThatBeganBeforeItsBoot) {
  start_replica();
  for (const NodeId id : {kNode1, kNode3})
    deliver_message(id, make_heartbeat(id, 1, DoViewChange{}));
  EXPECT_EQ(replica->get_role(), Role::kViewChange);
  EXPECT_TRUE(sent_heartbeats.at(kNode1).requests_view_change);
}

TEST_F(StaleMessages, SealedBackupAcknowledgesOnlyTogetherWithTheSeal) {
  start_replica();
  deliver_message(kNode1, make_heartbeat(kNode1, 0, StartView{}));
  replica->seal_group({});
  const format::Entry entry = format::make_entry({.op = Op{1}}, format::kFormat1);
  deliver_message(kNode1, Prepare{.entry = entry.frame});
  EXPECT_EQ(prepare_ok_count, 0);
  const Heartbeat& heartbeat = sent_heartbeats.at(kNode1);
  EXPECT_TRUE(heartbeat.is_sealed);
  EXPECT_EQ(heartbeat.find_message<StartViewOk>()->head, entry.get_id());
  EXPECT_TRUE(replica->get_durable_state().is_sealed);
}

TEST_F(StaleMessages, RestoredSoleMemberLeadsOnlyAConfirmedEpoch) {
  boot.durable.membership.members = {boot.durable.identity};
  boot.durable.damage.is_restored = true;
  start_replica();
  EXPECT_TRUE(replica->needs_epoch_confirmation());
  EXPECT_TRUE(replica->get_durable_state().damage.is_restored);
  replica->confirm_epoch({});
  EXPECT_FALSE(replica->needs_epoch_confirmation());
}

TEST_F(StaleMessages, RestoredSoleMemberRefusesConfirmationOfAnEndedEpoch) {
  boot.durable.membership.members = {boot.durable.identity};
  boot.durable.damage.is_restored = true;
  start_replica();
  replica->add_membership_hint(make_membership(1), {});
  replica->confirm_epoch({});
  EXPECT_TRUE(replica->needs_epoch_confirmation());
}

TEST_F(StaleMessages, RestoredSoleMemberRaisesNoViewInAnEndedEpoch) {
  boot.durable.membership.members = {boot.durable.identity};
  boot.durable.damage.is_restored = true;
  start_replica();
  const format::EpochView expected_view = replica->get_view();
  replica->add_membership_hint(make_membership(1), {});
  replica->collect_heartbeats(
      {}, [this](NodeId node, const Heartbeat& sent) { sent_heartbeats[node] = sent; });
  Heartbeat heartbeat = make_heartbeat(kNode1, 0);
  heartbeat.view.epoch = MembershipEpoch{1};
  const std::uint64_t write_count = replica->get_statistics().state_write_count;
  replica->handle_heartbeat(kNode1, heartbeat, {});
  EXPECT_EQ(replica->get_statistics().state_write_count, write_count);
  EXPECT_EQ(replica->get_view(), expected_view);
}

TEST_F(StaleMessages, RestoredReplicaVotesOnlyAboveEveryReportedView) {
  boot.durable.damage.is_restored = true;
  start_replica();
  deliver_message(kNode3, make_heartbeat(kNode3, 0));
  deliver_message(kNode3, make_heartbeat(kNode3, 2, DoViewChange{}));
  EXPECT_FALSE(sent_heartbeats.at(kNode3).view_message);
  deliver_message(kNode1, make_heartbeat(kNode1, 2, DoViewChange{}));
  EXPECT_FALSE(sent_heartbeats.at(kNode3).view_message);
  deliver_message(kNode1, make_heartbeat(kNode1, 3, DoViewChange{}));
  EXPECT_FALSE(sent_heartbeats.at(kNode3).view_message);
  deliver_message(kNode3, make_heartbeat(kNode3, 3, DoViewChange{}));
  EXPECT_THAT(sent_heartbeats.at(kNode1).find_message<DoViewChange>(),
              testing::Pointee(DoViewChange{.is_recovering = true}));
}

TEST_F(StaleMessages, RestoredReplicaStaysRecoveringAcrossTheEndOfAnEpoch) {
  boot.durable.damage.is_restored = true;
  const format::EntryId id = store_first_entry(
      format::EntryKind::kReconfigure, format::encode_value(make_membership(1), format::kFormat1));
  start_replica();
  report_views(0);
  deliver_message(kNode3, make_heartbeat(kNode3, 2, StartView{.head = id}));
  EXPECT_EQ(replica->get_role(), Role::kBackup);
  Heartbeat heartbeat = make_heartbeat(kNode3, 2);
  heartbeat.commit = id;
  deliver_message(kNode3, heartbeat);
  EXPECT_EQ(replica->get_membership(), make_membership(1));
  EXPECT_EQ(replica->get_role(), Role::kRecovering);
}

class ForgottenEpoch : public StaleMessages {
 protected:
  // The other members start a view whose log ends with the addition of nodes 4 and 5.
  void expect_wait_for_new_members() {
    format::Membership membership = make_membership(1);
    membership.members.insert(membership.members.end(), {{kNode4}, {kNode5}});
    const format::EntryId id = store_first_entry(
        format::EntryKind::kReconfigure, format::encode_value(membership, format::kFormat1));
    start_replica();
    report_views(0);
    deliver_message(kNode3, make_heartbeat(kNode3, 2, StartView{.head = id}));
    EXPECT_NE(replica->get_role(), Role::kBackup);
    EXPECT_THAT(replica->get_status().awaited_nodes, testing::ElementsAre(kNode4, kNode5));
  }

  // The second heartbeat is fresh. Both are those of a suspended learner, which claims to hear
  // nobody.
  void report_epoch(NodeId sender, std::uint32_t epoch) {
    sent_heartbeats.try_emplace(sender);
    for (int count = 0; count < 2; ++count) {
      Heartbeat heartbeat = make_heartbeat(sender, 0);
      heartbeat.view.epoch = MembershipEpoch{epoch};
      heartbeat.hears_receiver = false;
      deliver_message(sender, heartbeat);
    }
  }
};

TEST_F(ForgottenEpoch, RestoredReplicaJoinsOnceEveryNewMemberHasReported) {
  boot.durable.damage.is_restored = true;
  expect_wait_for_new_members();
  report_epoch(kNode4, 0);
  EXPECT_EQ(replica->get_role(), Role::kRecovering);
  report_epoch(kNode5, 0);
  EXPECT_EQ(replica->get_role(), Role::kBackup);
}

TEST_F(ForgottenEpoch, RestoredReplicaDoesNotJoinAnEpochThatANewMemberHasLeft) {
  boot.durable.damage.is_restored = true;
  expect_wait_for_new_members();
  report_epoch(kNode4, 1);
  report_epoch(kNode5, 0);
  EXPECT_EQ(replica->get_role(), Role::kRecovering);
}

TEST_F(ForgottenEpoch, StrictReplicaJoinsOnceFourOfFiveHaveReported) {
  options.cold_start_quorum = ColdStartQuorum::kStrict;
  expect_wait_for_new_members();
  report_epoch(kNode4, 0);
  EXPECT_EQ(replica->get_role(), Role::kBackup);
}

TEST_F(StaleMessages, LateFounderVotesOnlyWithTheEntryThatOpenedItsEpoch) {
  const format::EntryId id = store_first_entry(
      format::EntryKind::kReconfigure, format::encode_value(make_membership(1), format::kFormat1));
  const Buffer frame = std::exchange(boot.entries, {}).front().frame;
  boot.durable.membership = make_membership(1);
  boot.is_new = true;
  start_replica();
  Heartbeat heartbeat = make_heartbeat(kNode3, 2);
  heartbeat.view.epoch = MembershipEpoch{1};
  deliver_message(kNode3, heartbeat);
  EXPECT_FALSE(sent_heartbeats.at(kNode3).view_message);
  deliver_message(kNode3, Entries{.commit = id.op, .entries = {frame}});
  ASSERT_NE(replica->take_committed_entry(), nullptr);
  deliver_message(kNode1, make_heartbeat(kNode1, 0));
  const DoViewChange expected_vote{.log_view = {.epoch = MembershipEpoch{1}}, .head = id};
  EXPECT_THAT(sent_heartbeats.at(kNode3).find_message<DoViewChange>(),
              testing::Pointee(expected_vote));
}

TEST_F(StaleMessages, BootedReplicaDoesNotLeadTheFirstViewOfTheNextEpoch) {
  format::Membership membership = make_membership(1);
  std::swap(membership.members[0], membership.members[1]);
  const format::EntryId id = store_first_entry(format::EntryKind::kReconfigure,
                                               format::encode_value(membership, format::kFormat1));
  start_replica();
  report_views(0);
  deliver_message(kNode3, make_heartbeat(kNode3, 2, StartView{.head = id}));
  Heartbeat heartbeat = make_heartbeat(kNode3, 2);
  heartbeat.commit = id;
  deliver_message(kNode3, heartbeat);
  EXPECT_EQ(replica->get_membership(), membership);
  EXPECT_EQ(replica->get_role(), Role::kViewChange);
}

TEST_F(StaleMessages, StrictReplicaHearsEveryMemberBeforeItJoins) {
  options.cold_start_quorum = ColdStartQuorum::kStrict;
  start_replica();
  deliver_message(kNode1, make_heartbeat(kNode1, 0, StartView{}));
  EXPECT_EQ(replica->get_role(), Role::kViewChange);
  deliver_message(kNode3, make_heartbeat(kNode3, 0));
  EXPECT_EQ(replica->get_role(), Role::kBackup);
}

TEST_F(StaleMessages, StrictReplicaJoinsNoViewOfAnEpochThatAMemberHasLeft) {
  options.cold_start_quorum = ColdStartQuorum::kStrict;
  start_replica();
  Heartbeat heartbeat = make_heartbeat(kNode3, 0);
  heartbeat.view.epoch = MembershipEpoch{1};
  deliver_message(kNode3, heartbeat);
  deliver_message(kNode1, make_heartbeat(kNode1, 0, StartView{}));
  EXPECT_EQ(replica->get_role(), Role::kViewChange);
}

TEST_F(StaleMessages, LearnerThatFollowsADeposedPrimaryProvesNothing) {
  options.cold_start_quorum = ColdStartQuorum::kStrict;
  boot.durable.identity.node = kNode4;
  start_replica();
  deliver_message(kNode1, make_heartbeat(kNode1, 0, StartView{}));
  EXPECT_NE(sent_heartbeats.at(kNode1).find_message<StartViewOk>(), nullptr);
  EXPECT_FALSE(replica->is_fresh());
  deliver_message(kNode3, make_heartbeat(kNode3, 0));
  EXPECT_TRUE(replica->is_fresh());
}

TEST_F(StaleMessages, ViewThatEndsTheEpochProvesNothing) {
  options.cold_start_quorum = ColdStartQuorum::kStrict;
  const format::EntryId id = store_first_entry(
      format::EntryKind::kReconfigure, format::encode_value(make_membership(1), format::kFormat1));
  start_replica();
  report_views(0);
  deliver_message(kNode3, make_heartbeat(kNode3, 2, StartView{.head = id}));
  EXPECT_EQ(replica->get_role(), Role::kBackup);
  EXPECT_FALSE(replica->is_fresh());
}

TEST_F(StaleMessages, VoteAmongFiveMembersNeedsAnObserverBesideThePrimary) {
  options.cold_start_quorum = ColdStartQuorum::kStrict;
  boot.is_fresh = true;
  std::vector<format::Member>& members = boot.durable.membership.members;
  members.insert(members.end(), {{kNode4}, {kNode5}});
  start_replica();
  deliver_message(kNode3, make_heartbeat(kNode3, 2));
  EXPECT_EQ(sent_heartbeats.at(kNode3).vote_scope, VoteScope::kStrictQuorum);
  deliver_message(kNode4, make_heartbeat(kNode4, 2));
  EXPECT_EQ(sent_heartbeats.at(kNode3).vote_scope, VoteScope::kMajority);
}

TEST_F(StaleMessages, StartViewThatBranchesBelowTheCommitPointIsNotInstalled) {
  boot.known_commit = store_first_entry(format::EntryKind::kViewStart);
  start_replica();
  report_views(0);
  const format::Entry entry =
      format::make_entry({.prepared_in = {.view = View{2}}, .op = Op{2}}, format::kFormat1);
  deliver_message(kNode3, Prepare{.entry = entry.frame});
  deliver_message(kNode3, make_heartbeat(kNode3, 2, StartView{.head = entry.get_id()}));
  EXPECT_EQ(replica->get_role(), Role::kViewChange);
  EXPECT_EQ(replica->get_durable_state().log_view, format::EpochView{});
}

TEST_F(StaleMessages, PrimaryBesideAStoppedMemberYieldsToItsOnlyBackup) {
  start_replica();
  report_views(0);
  deliver_message(kNode3, make_heartbeat(kNode3, 1, DoViewChange{}));
  Heartbeat stopped_heartbeat = make_heartbeat(kNode1, 0);
  stopped_heartbeat.hears_receiver = false;
  stopped_heartbeat.digest = kForkDigest;
  deliver_message(kNode1, stopped_heartbeat);
  EXPECT_EQ(replica->get_role(), Role::kPrimary);
  Heartbeat request = make_heartbeat(kNode3, 1);
  request.requests_view_change = true;
  deliver_message(kNode3, request);
  EXPECT_GT(replica->get_view().view, View{1});
}

TEST_F(StaleMessages, ShorterLogOfADeposedPrimaryIsNoFork) {
  boot.durable.checkpoint.entry = boot.durable.log_head = {.op = Op{5}};
  start_replica();
  report_views(0);
  for (int count = 0; count < 2; ++count) {
    deliver_message(kNode1, make_heartbeat(kNode1, 0, StartView{}));
  }
  EXPECT_EQ(replica->get_role(), Role::kViewChange);
  deliver_message(kNode3, make_heartbeat(kNode3, 0, StartViewOk{}));
  EXPECT_TRUE(replica->get_fork());
}

}  // namespace
}  // namespace vrlog::vsr
