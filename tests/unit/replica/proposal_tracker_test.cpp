#include "replica/host/proposal_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace vrlog::replica {
namespace {

using testing::ElementsAre;
using vsr::Outcome;

constexpr format::EpochView kView{.view = View{1}};
constexpr format::EpochView kLaterView{.view = View{2}};

format::EntryId make_id(std::uint64_t op, std::uint64_t checksum = 1) {
  return {Op{op}, Checksum{checksum}};
}

struct ProposalTrackerTest : testing::Test {
  vsr::ProposalCallback make_callback() {
    return [this](Outcome outcome) { outcomes.push_back(outcome); };
  }

  ProposalTracker tracker;
  std::vector<Outcome> outcomes;
};

TEST_F(ProposalTrackerTest, DropsAllProposalsAfterTheSurvivingPrefix) {
  for (std::uint64_t op = 5; op <= 7; ++op)
    tracker.add_proposal(kView, make_id(op), make_callback());
  tracker.resolve_proposals(kView, make_id(4));
  EXPECT_THAT(outcomes, ElementsAre());
  tracker.resolve_proposals(kView, make_id(5));
  tracker.resolve_proposals(kLaterView, make_id(6, 99));
  EXPECT_THAT(outcomes,
              ElementsAre(Outcome::kCompleted, Outcome::kNotExecuted, Outcome::kNotExecuted));
}

TEST_F(ProposalTrackerTest, ConfirmsBarrierOnlyWithLaterEntry) {
  tracker.add_proposal(kView, make_id(5), nullptr);
  tracker.add_barrier(make_callback());
  tracker.resolve_proposals(kView, make_id(5));
  EXPECT_THAT(outcomes, ElementsAre());
  tracker.add_proposal(kView, make_id(6), nullptr);
  tracker.resolve_proposals(kView, make_id(6));
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kCompleted));
}

TEST_F(ProposalTrackerTest, ReportsUnknownWhenTheLogIsSkipped) {
  tracker.add_proposal(kView, make_id(5), make_callback());
  tracker.abandon_proposals();
  EXPECT_THAT(outcomes, ElementsAre(Outcome::kUnknown));
}

}  // namespace
}  // namespace vrlog::replica
