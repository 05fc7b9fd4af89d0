#include "replica/history/history_verifier.h"

#include <gtest/gtest.h>

#include <deque>

#include "environment/world.h"

namespace vrlog::replica {
namespace {

constexpr GroupId kGroup{.topic = kFirstUserTopic, .partition = 0};
constexpr NodeId kNode{1};
constexpr vsr::OffsetRange kRange{Offset{10}, Offset{30}};

ChecksumRecords::Reply make_reply(std::int64_t end, std::uint64_t checksum) {
  return {Offset{end}, Checksum{checksum}};
}

// Stores kRange, whose every part has the checksum 1, and has no lineage to compare.
struct TestSource final : HistorySource {
  Ancestry compare_lineage(const Lineage& /*other*/) const override { return Ancestry::kUnknown; }
  std::optional<vsr::OffsetRange> find_record_range() const override { return kRange; }
  void digest_records(vsr::OffsetRange range,
                      Function<void(Result<vsr::RecordDigest>)> on_done) const override {
    if (is_damaged) return on_done(make_error(ErrorCode::kCorruption, "unreadable"));
    on_done(vsr::RecordDigest{range, Checksum{1}});
  }

  bool is_damaged = false;
};

// Each call goes to the local node, which answers with the next element of replies.
struct HistoryVerifierTest : testing::Test, net::PeerHost {
  ~HistoryVerifierTest() override { EXPECT_TRUE(replies.empty()); }

  std::optional<io::Address> find_peer_address(NodeId /*node*/) override { return std::nullopt; }
  void pass_peer_socket(std::uint32_t, std::unique_ptr<io::Socket>) override {}
  Result<> handle_frame(const net::FrameSource&, const format::Frame&) override { return {}; }
  void handle_connected(const net::PeerIdentity&, net::Lane) override {}
  void handle_disconnected(const net::Disconnection&) override {}

  void answer_call(GroupId /*group*/, CallArguments arguments, CallCallback on_done) {
    calls.push_back(arguments);
    ASSERT_FALSE(replies.empty());
    loop.post_task(
        [reply = replies.front(), on_done = std::move(on_done)]() mutable { on_done(reply); });
    replies.pop_front();
  }

  // Runs start(callback), and returns what the callback receives.
  template <typename Value = Ancestry>
  Result<Value> wait_for_result(auto start) {
    std::optional<Result<Value>> result;
    start([&](Result<Value> value) { result = std::move(value); });
    EXPECT_FALSE(result);
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return result.value();
  }

  Result<Ancestry> compare_digest(CallResult reply) {
    replies = {std::move(reply)};
    return wait_for_result(
        [&](auto on_done) { verifier.compare_digest(kNode, {kRange, Checksum{1}}, on_done); });
  }

  // record_replies answer the comparisons of the last batch and of the last records.
  Result<Ancestry> compare_logs(std::deque<CallResult> record_replies) {
    replies = std::move(record_replies);
    replies.insert(replies.begin(),
                   {ExchangeLineages::Reply{}, ReadRecords::Reply{.stored = kRange}});
    return wait_for_result([&](auto on_done) { verifier.compare_logs(source, kNode, on_done); });
  }

  Result<HistoryVerifier::MemberComparison> compare_two_members(
      std::deque<CallResult> member_replies) {
    replies = std::move(member_replies);
    return wait_for_result<HistoryVerifier::MemberComparison>(
        [&](auto on_done) { verifier.compare_members({kNode, kNode}, kRange, 100, on_done); });
  }

  environment::World world;
  io::EventLoop& loop = world.add_machine("node").start_process().get_loop();
  net::PeerIdentity identity{.node_id = kNode};
  std::unique_ptr<net::PeerNetwork> network =
      net::PeerNetwork::create_network(identity, {}, {}, loop, *this);
  net::PeerSender peers{*network, format::kSupportedVersions.max};
  ReplicaCaller caller{identity, loop, peers,
                       std::bind_front(&HistoryVerifierTest::answer_call, this)};
  TestSource source;
  HistoryVerifier verifier{caller, kGroup};
  std::deque<CallResult> replies;
  std::vector<CallArguments> calls;
};

TEST_F(HistoryVerifierTest, SharesOnlyADigestWithAnEqualEndAndChecksum) {
  EXPECT_EQ(compare_digest(make_reply(30, 1)), Ancestry::kShared);
  EXPECT_EQ(compare_digest(make_reply(30, 2)), Ancestry::kForked);
  EXPECT_EQ(compare_digest(make_reply(31, 1)), Ancestry::kForked);
  EXPECT_FALSE(compare_digest(CallFailure{"timed out"}));
}

TEST_F(HistoryVerifierTest, ComparesTheLastRecordsIfTheLineagesProveNothing) {
  EXPECT_EQ(compare_logs({make_reply(30, 1), make_reply(30, 1)}), Ancestry::kShared);
  EXPECT_EQ(compare_logs({make_reply(30, 2)}), Ancestry::kForked);
  EXPECT_EQ(compare_logs({make_reply(30, 1), make_reply(30, 2)}), Ancestry::kForked);
}

TEST_F(HistoryVerifierTest, ReportsNoForkForRecordsThatItCannotRead) {
  source.is_damaged = true;
  EXPECT_EQ(compare_logs({make_reply(30, 2)}), Ancestry::kUnknown);
}

TEST_F(HistoryVerifierTest, AlignsMembersThatStopAtDifferentOffsets) {
  const auto comparison = compare_two_members(
      {make_reply(25, 1), make_reply(20, 2), make_reply(20, 2), make_reply(20, 2)});
  EXPECT_EQ(comparison.value().ancestry, Ancestry::kShared);
  EXPECT_EQ(comparison->range, (vsr::OffsetRange{kRange.start, Offset{20}}));
  EXPECT_EQ(std::get<ChecksumRecords>(calls.back()).range, comparison->range);
}

TEST_F(HistoryVerifierTest, ReportsMembersThatDifferOrDoNotAnswer) {
  EXPECT_EQ(compare_two_members({make_reply(30, 1), make_reply(30, 2)}).value().ancestry,
            Ancestry::kForked);
  EXPECT_FALSE(compare_two_members({CallFailure{"unreachable"}, make_reply(30, 2)}));
}

}  // namespace
}  // namespace vrlog::replica
