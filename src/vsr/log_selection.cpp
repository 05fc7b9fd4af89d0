#include "vsr/log_selection.h"

#include <tuple>

#include "base/probe.h"

namespace vrlog::vsr {
namespace {

auto get_rank(const Vote& vote) { return std::tuple(vote.message.log_view, vote.message.head.op); }

bool has_quorum(const Vote& candidate, const std::vector<Vote>& votes,
                const format::Membership& membership) {
  const auto count_votes = [&](VoteScope min_scope) -> std::size_t {
    return std::ranges::count_if(votes, [&](const Vote& vote) {
      return !vote.message.is_recovering && vote.scope >= min_scope &&
             get_rank(vote) <= get_rank(candidate);
    });
  };
  const bool has_all_members = votes.size() == membership.members.size();
  return count_votes(has_all_members ? VoteScope::kAllMembers : VoteScope::kMajority) >=
             membership.get_majority_size() ||
         count_votes(VoteScope::kStrictQuorum) >= get_strict_quorum_size(membership);
}

}  // namespace

std::vector<Vote> select_logs(std::vector<Vote> votes, const format::Membership& membership) {
  std::ranges::sort(votes, std::ranges::greater{},
                    [](const Vote& vote) { return std::pair(get_rank(vote), vote.node); });
  std::vector<Vote> selected;
  std::ranges::copy_if(votes, std::back_inserter(selected), [&](const Vote& vote) {
    return !vote.message.is_recovering && has_quorum(vote, votes, membership);
  });
  if (selected.empty() && votes.size() == membership.members.size()) {
    hit_probe<"vsr.all_members_selection">();
    return {votes.front()};
  }
  // A hole can be an uncommitted entry that no other replica has, so an intact log is preferred. A
  // lower intact log is never offered: its quorum may rest on a disk that was rolled back.
  const auto intact =
      std::ranges::find_if(selected, [](const Vote& vote) { return !vote.message.has_holes; });
  if (intact != selected.end()) return {*intact};
  return selected;
}

}  // namespace vrlog::vsr
