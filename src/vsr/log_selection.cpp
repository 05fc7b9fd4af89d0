#include "vsr/log_selection.h"

#include <tuple>

#include "base/probe.h"

namespace vrlog::vsr {
namespace {

auto get_rank(const Vote& vote) { return std::tuple(vote.message.log_view, vote.message.head.op); }

bool has_quorum(const Vote& candidate, const std::vector<Vote>& votes,
                const format::Membership& membership) {
  const bool has_all_members = votes.size() == membership.members.size();
  std::size_t vote_count = 0;
  std::size_t intact_count = 0;
  std::size_t fresh_count = 0;
  for (const Vote& vote : votes) {
    if (get_rank(vote) > get_rank(candidate)) continue;
    // This log and an old disk can both lack an entry that only an absent member still has.
    if (vote.message.is_recovering && vote.message.has_holes && !has_all_members) continue;
    ++vote_count;
    if (vote.message.is_recovering) continue;
    ++intact_count;
    if (vote.scope == VoteScope::kMajority ||
        (vote.scope == VoteScope::kAllMembers && has_all_members)) {
      ++fresh_count;
    }
  }
  const std::size_t majority_size = membership.get_majority_size();
  if (fresh_count >= majority_size) return !candidate.message.is_recovering;
  return intact_count >= majority_size && vote_count >= get_strict_quorum_size(membership);
}

}  // namespace

std::vector<Vote> select_logs(std::vector<Vote> votes, const format::Membership& membership) {
  std::ranges::sort(votes, std::ranges::greater{},
                    [](const Vote& vote) { return std::pair(get_rank(vote), vote.node); });
  std::vector<Vote> selected;
  std::ranges::copy_if(votes, std::back_inserter(selected),
                       [&](const Vote& vote) { return has_quorum(vote, votes, membership); });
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
