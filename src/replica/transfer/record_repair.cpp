#include "replica/transfer/record_repair.h"

#include <bit>

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::replica {
namespace {

// The delay after each round in which no member supplied the records.
constexpr Duration kRetryDelay = 500ms;
// The interval between two combinations of damaged copies doubles up to this many rounds.
constexpr std::size_t kMaxCombinationInterval = 64;

bool is_caught_up(const vsr::Replica& protocol) {
  const vsr::Role role = protocol.get_role();
  return (role == vsr::Role::kPrimary || role == vsr::Role::kBackup) &&
         protocol.get_applied_id() == protocol.get_commit_id();
}

}  // namespace

RecordRepair::RecordRepair(ReplicaContext& context, const vsr::Replica& protocol,
                           vsr::RecordStore& records, ForkMonitor& fork_monitor)
    : context_(context),
      protocol_(protocol),
      records_(records),
      fork_monitor_(fork_monitor),
      retry_timer_(context.loop.create_timer([this] { request_chunk(); })) {}

RangeReplicator& RecordRepair::get_range_replicator() {
  if (!range_replicator_) {
    range_replicator_ =
        std::make_unique<RangeReplicator>(context_, protocol_, records_.get_range_store());
  }
  return *range_replicator_;
}

void RecordRepair::review_damage() {
  if (!has_caught_up_ && is_caught_up(protocol_)) {
    has_caught_up_ = true;
    records_.require_retained_records();
  }
  if (!records_.get_range_store().list_missing_files().empty())
    get_range_replicator().review_files();
  if (!records_.find_damaged_range()) return stop_repair();
  report_damage();
  if (lifetime_) return;
  lifetime_.emplace();
  member_index_ = failure_count_ = 0;
  round_number_ = 1;
  damaged_donors_.clear();
  exhausted_donors_.clear();
  search_start_ = {};
  verified_donor_ = {};
  request_chunk();
}

bool RecordRepair::is_range_lost(vsr::OffsetRange damage) const {
  const auto range = unrepairable_ranges_.lower_bound(damage.end);
  return range != unrepairable_ranges_.end() && range->second <= damage.start;
}

std::optional<Offset> RecordRepair::find_first_lost_offset() const {
  for (const format::RangeFile& file : records_.get_range_store().list_missing_files()) {
    if (range_replicator_ && range_replicator_->is_file_lost(file)) return file.start;
  }
  for (auto damage = records_.find_damaged_range(); damage;
       damage = records_.find_damaged_range(damage->end)) {
    if (is_range_lost(*damage)) return damage->start;
  }
  return std::nullopt;
}

bool RecordRepair::has_repairable_damage() const {
  for (auto damage = records_.find_damaged_range(); damage;
       damage = records_.find_damaged_range(damage->end)) {
    if (!is_range_lost(*damage)) return true;
  }
  return range_replicator_ && range_replicator_->has_repairable_damage();
}

void RecordRepair::report_damage() {
  const bool needs_repair = has_repairable_damage();
  if (std::exchange(reported_needs_repair_, needs_repair) != needs_repair)
    context_.owner.set_needs_repair(protocol_.get_durable_state().group, needs_repair);
}

void RecordRepair::stop_repair() {
  unrepairable_ranges_.clear();
  report_damage();
  if (!lifetime_) return;
  lifetime_.reset();
  retry_timer_->cancel_timer();
  permit_.reset();
}

void RecordRepair::request_chunk() {
  context_.limiter.acquire_permit(lifetime_->guard_callback([this](TransferLimiter::Permit permit) {
    permit_ = std::move(permit);
    read_chunk();
  }));
}

std::optional<vsr::OffsetRange> RecordRepair::select_range() {
  if (!records_.find_damaged_range(search_start_)) search_start_ = {};
  return records_.find_damaged_range(search_start_);
}

void RecordRepair::read_chunk() {
  const std::optional<vsr::OffsetRange> damage = select_range();
  if (!damage) return stop_repair();
  std::vector<format::Member> peers = protocol_.get_membership().members;
  std::erase_if(peers, [&](format::Member peer) { return peer.node == context_.options.node_id; });
  if (peers.empty()) {
    permit_.reset();
    return repair_from_parity();
  }
  const NodeId donor = peers[member_index_ % peers.size()].node;
  if (donor != verified_donor_) return verify_donor(donor);
  const ReadRecords arguments{
      .start = damage->start,
      .max_size = static_cast<std::uint32_t>(context_.options.transfer_chunk_size)};
  auto on_reply = [this, donor, start = damage->start](Result<ReadRecords::Reply> reply) {
    if (!reply) {
      if (reply.error().cause == ErrorCause::kDamagedRecords) {
        damaged_donors_.insert(donor);
        exhausted_donors_.insert(donor);
      }
      finish_chunk(tl::make_unexpected(reply.error()));
    } else if (reply->chunk.range.start > start || reply->chunk.range.end <= start) {
      exhausted_donors_.insert(donor);
      finish_chunk(make_error(ErrorCode::kNotFound, "node {} lacks offset={}", donor, start));
    } else {
      hit_probe<"node.records_repaired">();
      exhausted_donors_.clear();
      if (const auto range = unrepairable_ranges_.upper_bound(start);
          range != unrepairable_ranges_.end() && range->second <= start) {
        unrepairable_ranges_.erase(range);
      }
      log_debug("event=repair_chunk_received group={} donor={} start_offset={} end_offset={}",
                protocol_.get_durable_state().group, donor, reply->chunk.range.start,
                reply->chunk.range.end);
      context_.limiter.charge_bytes(reply->chunk.bytes.size());
      records_.repair_chunk(std::move(reply->chunk),
                            lifetime_->guard_callback([this, start](const Result<>& result) {
                              finish_chunk(check_progress(start, result));
                            }));
    }
  };
  context_.caller.call_replica(donor, protocol_.get_durable_state().group, arguments,
                               lifetime_->guard_callback(on_reply));
}

void RecordRepair::verify_donor(NodeId donor) {
  fork_monitor_.verify_peer(donor, lifetime_->guard_callback([this, donor](const Result<>& result) {
    if (!result) return finish_chunk(result);
    verified_donor_ = donor;
    read_chunk();
  }));
}

Result<> RecordRepair::check_progress(Offset start, const Result<>& result) const {
  const std::optional<vsr::OffsetRange> damage = records_.find_damaged_range(start);
  if (!result || !damage || damage->start > start) return result;
  return make_error(ErrorCode::kCorruption, "offset={} is still damaged after its repair", start);
}

void RecordRepair::finish_chunk(const Result<>& result) {
  permit_.reset();
  if (result) {
    failure_count_ = 0;
    request_chunk();
    return;
  }
  ++member_index_;
  verified_donor_ = {};
  const std::size_t member_count = protocol_.get_membership().members.size();
  if (++failure_count_ == member_count) {
    log_warning("event=repair_waiting group={} reason={:?}", protocol_.get_durable_state().group,
                result.error().message);
  }
  if (failure_count_ % member_count == 0) return repair_from_parity();
  retry_timer_->start_timer(Duration::zero());
}

void RecordRepair::repair_from_parity() {
  const std::optional<vsr::OffsetRange> damage = select_range();
  if (!damage) return stop_repair();
  auto on_done = [this, damage = *damage](const Result<>& result) {
    const bool should_combine =
        std::has_single_bit(round_number_) || round_number_ % kMaxCombinationInterval == 0;
    if (result || !should_combine) return finish_range(damage, result);
    std::vector<format::Member> members = protocol_.get_membership().members;
    std::erase_if(members, [this](const format::Member& member) {
      return member.node != context_.options.node_id && !damaged_donors_.contains(member.node);
    });
    if (members.size() < 2) return finish_range(damage, result);
    collect_damaged_copies(damage, std::move(members), {});
  };
  records_.repair_from_parity(damage->start, lifetime_->guard_callback(on_done));
}

void RecordRepair::collect_damaged_copies(vsr::OffsetRange damage,
                                          std::vector<format::Member> members,
                                          std::vector<Buffer> copies) {
  if (members.empty()) {
    return records_.repair_from_damaged_copies(
        damage.start, std::move(copies),
        lifetime_->guard_callback(std::bind_front(&RecordRepair::finish_range, this, damage)));
  }
  const NodeId node = members.back().node;
  members.pop_back();
  auto on_reply = [=, this](const Result<ReadDamagedRecords::Reply>& reply) mutable {
    if (reply && reply->chunk.range.start == damage.start) {
      context_.limiter.charge_bytes(reply->chunk.bytes.size());
      copies.push_back(reply->chunk.bytes);
    }
    collect_damaged_copies(damage, std::move(members), std::move(copies));
  };
  context_.caller.call_replica(node, protocol_.get_durable_state().group,
                               ReadDamagedRecords{{.start = damage.start, .max_size = UINT32_MAX}},
                               lifetime_->guard_callback(std::move(on_reply)));
}

void RecordRepair::finish_range(vsr::OffsetRange damage, const Result<>& attempt) {
  const Result<> result = check_progress(damage.start, attempt);
  const auto is_exhausted = [this](const format::Member& member) {
    return member.node == context_.options.node_id || exhausted_donors_.contains(member.node);
  };
  if (!result && std::ranges::all_of(protocol_.get_membership().members, is_exhausted))
    unrepairable_ranges_[damage.end] = damage.start;
  damaged_donors_.clear();
  exhausted_donors_.clear();
  if (!result) search_start_ = damage.end;
  const bool is_round_over = !result && !records_.find_damaged_range(search_start_);
  if (is_round_over) ++round_number_;
  retry_timer_->start_timer(is_round_over ? kRetryDelay : Duration::zero());
}

}  // namespace vrlog::replica
