#include "replica/lifecycle/removal_check.h"

#include "base/log.h"

namespace vrlog::replica {
namespace {

// With one call in each reconciliation, a member reads at most 160 MiB/s for a group.
constexpr std::uint64_t kMaxBytesPerCall = 16 << 20;
constexpr Duration kMaxLastRoundDuration = 1s;
// The rounds get no shorter if appends are faster than reads.
constexpr std::size_t kMaxRoundCount = 4;

}  // namespace

RemovalCheck::RemovalCheck(const ReplicaContext& context, const HostedReplica& replica)
    : context_(context),
      replica_(replica),
      end_offset_(replica.get_protocol().get_applied_end_offset()),
      round_start_time_(context.loop.get_monotonic_time()) {}

bool RemovalCheck::verify_members(const std::vector<format::Member>& new_members,
                                  const std::vector<vsr::ReplicaProgress>& progress) {
  std::size_t caught_up_count = 0;
  std::size_t verified_count = 0;
  for (const vsr::ReplicaProgress& peer : progress) {
    if (!peer.is_caught_up || std::ranges::count(new_members, peer.identity) == 0) continue;
    ++caught_up_count;
    if (verify_records(peer.identity)) ++verified_count;
  }
  return verified_count == caught_up_count && 2 * verified_count > new_members.size() &&
         have_agreed_state(new_members) && !start_next_round();
}

bool RemovalCheck::start_next_round() {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const Offset applied_end = replica_.get_protocol().get_applied_end_offset();
  if (applied_end == end_offset_ || now - round_start_time_ <= kMaxLastRoundDuration ||
      round_number_ == kMaxRoundCount) {
    // A later change of the targets continues this check.
    round_number_ = 1;
    return false;
  }
  end_offset_ = applied_end;
  round_start_time_ = now;
  ++round_number_;
  return true;
}

// While state digests differ, only the copies of a minority may be dropped.
bool RemovalCheck::have_agreed_state(const std::vector<format::Member>& new_members) const {
  const vsr::Replica& protocol = replica_.get_protocol();
  const std::optional<vsr::DigestComparison> digests = protocol.compare_digests();
  if (!digests || digests->mismatching_nodes.empty()) return true;
  return 1 + digests->matching_nodes.size() >= protocol.get_membership().get_majority_size() &&
         std::ranges::none_of(new_members, [&](const format::Member& member) {
           return std::ranges::count(digests->mismatching_nodes, member.node) > 0;
         });
}

bool RemovalCheck::verify_records(const format::Member& member) {
  const vsr::RecordStore* records = replica_.get_machine().get_record_store();
  if (records == nullptr) return true;
  MemberState& state = members_[{member.node, member.incarnation}];
  state.verified_offset = std::max(state.verified_offset, records->get_retained_start());
  if (state.verified_offset >= end_offset_ && !find_unverified_file(state)) return true;
  if (!std::exchange(state.is_reading, true)) {
    context_.limiter.acquire_permit(
        lifetime_.guard_callback([this, member](TransferLimiter::Permit permit) {
          read_records(member, std::move(permit));
        }));
  }
  return false;
}

// A pass replaces the oldest files first, so the check starts with the newest.
std::optional<format::RangeFile> RemovalCheck::find_unverified_file(
    const MemberState& state) const {
  std::vector<format::RangeFile> files =
      replica_.get_machine().get_record_store()->get_range_store().list_files();
  std::erase_if(files, [&](const auto& file) { return state.verified_files.contains(file); });
  return files.empty() ? std::nullopt : std::optional(files.back());
}

void RemovalCheck::read_records(const format::Member& member, TransferLimiter::Permit permit) {
  MemberState& state = members_.at({member.node, member.incarnation});
  if (const std::optional<format::RangeFile> file = find_unverified_file(state)) {
    auto on_verified = [this, &state, node = member.node, file = *file,
                        permit = std::move(permit)](const Result<>& result) {
      if (result) state.verified_files.insert(file);
      finish_read(state, node, result);
    };
    return verifier_.verify_range_file({member.node}, *file, std::move(on_verified));
  }
  auto on_reply = [this, &state, node = member.node,
                   permit = std::move(permit)](const Result<vsr::RecordDigest>& reply) {
    finish_read(state, node, reply.map([&](const vsr::RecordDigest& digest) {
      state.verified_offset = std::max(state.verified_offset, digest.range.end);
    }));
  };
  verifier_.read_digest(member.node, {state.verified_offset, end_offset_}, kMaxBytesPerCall,
                        std::move(on_reply));
}

void RemovalCheck::finish_read(MemberState& state, NodeId node, const Result<>& result) {
  state.is_reading = false;
  if (!result && !state.has_failed) {
    log_warning("event=replica_removal_waiting group={} node={} reason={:?}", replica_.get_group(),
                node, result.error().message);
  }
  state.has_failed = !result;
}

}  // namespace vrlog::replica
