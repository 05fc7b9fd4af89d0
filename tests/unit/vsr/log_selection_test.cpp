#include "vsr/log_selection.h"

#include "group_fixture.h"

namespace vrlog::vsr {
namespace {

TEST(LogSelection, OffersOnlyTheHighestIntactLog) {
  const std::vector<Vote> votes{
      {.node = kNode1}, {.node = kNode2, .message = {.head = {.op = Op{5}}}}, {.node = kNode3}};
  EXPECT_THAT(select_logs(votes, make_membership(0)),
              testing::ElementsAre(testing::Field(&Vote::node, kNode2)));
}

TEST(LogSelection, LogOfALaterViewOutranksALongerOne) {
  std::vector<Vote> votes{{.node = kNode1, .message = {.head = {.op = Op{9}}}},
                          {.node = kNode2, .message = {.head = {.op = Op{5}}}}};
  for (Vote& vote : votes) vote.scope = VoteScope::kMajority;
  votes.back().message.log_view.view = View{1};
  EXPECT_THAT(select_logs(votes, make_membership(0)),
              testing::ElementsAre(testing::Field(&Vote::node, kNode2)));
}

TEST(LogSelection, RecoveringVoteCannotOutvoteALogWithHoles) {
  std::vector<Vote> votes{{.node = kNode1, .message = {.head = {.op = Op{9}}, .has_holes = true}},
                          {.node = kNode2, .message = {.head = {.op = Op{5}}}},
                          {.node = kNode3, .message = {.is_recovering = true}}};
  EXPECT_THAT(select_logs(votes, make_membership(0)),
              testing::ElementsAre(testing::Field(&Vote::node, kNode1)));
  votes.back().message.is_recovering = false;
  EXPECT_THAT(select_logs(votes, make_membership(0)),
              testing::ElementsAre(testing::Field(&Vote::node, kNode2)));
}

TEST(LogSelection, LogThatLostWritesIsNotTheFourthOfFive) {
  format::Membership membership;
  std::vector<Vote> votes;
  for (const NodeId node : {kNode1, kNode2, kNode3, kNode4, kNode5}) {
    membership.members.push_back({.node = node});
    if (node != kNode5) votes.push_back({.node = node, .scope = VoteScope::kStrictQuorum});
  }
  votes.back() = {.node = kNode4, .message = {.is_recovering = true}};
  EXPECT_THAT(select_logs(votes, membership), testing::SizeIs(1));
  votes.back().message.has_holes = true;
  EXPECT_THAT(select_logs(votes, membership), testing::IsEmpty());
}

}  // namespace
}  // namespace vrlog::vsr
