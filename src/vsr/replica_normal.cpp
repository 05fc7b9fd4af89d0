// Normal operation: proposals, Prepare, PrepareOk and the commit rule.
#include <array>

#include "base/log.h"
#include "base/probe.h"
#include "vsr/protocol_entry.h"
#include "vsr/replica.h"

namespace vrlog::vsr {
namespace {

auto make_cannot_propose_error(GroupId group) {
  return make_error(ErrorCode::kUnavailable,
                    "the replica of group={} is not leading, or waits for earlier entries", group);
}

}  // namespace

std::optional<format::EpochView> Replica::get_leading_view() const {
  if (!current_.is_normal || !current_.view_start_op || *current_.view_start_op > applied_) {
    return std::nullopt;
  }
  return view_;
}

bool Replica::can_propose() const {
  return get_leading_view() && current_.blocking_op <= applied_ &&
         log_.get_size_after(std::min(applied_, get_durable_op())) < options_.max_pipeline_size;
}

format::EntryId Replica::propose_entry(format::EntryKind kind, Buffer body,
                                       std::uint32_t offset_count, MonotonicTime now) {
  CHECK(get_leading_view() && current_.blocking_op <= applied_, "group={} view={}", group_, view_);
  advance_clock(now);
  const format::EntryId id = prepare_entry(kind, std::move(body), offset_count);
  write_state_if_needed();
  return id;
}

Result<format::EntryId> Replica::propose_reconfiguration(std::vector<format::Member> members,
                                                         MonotonicTime now) {
  TRY(validate_members(members));
  if (!can_propose()) return make_cannot_propose_error(group_);
  format::Membership next{.epoch = membership_.epoch + 1, .members = std::move(members)};
  std::size_t caught_up_count = peers_.count_peers([&](const Peer& peer) {
    return next.contains({.node = peer.node, .incarnation = peer.heartbeat.incarnation}) &&
           is_caught_up(peer);
  });
  if (const auto self = std::ranges::find(next.members, identity_); self != next.members.end()) {
    std::ranges::rotate(next.members, self);
    ++caught_up_count;
  }
  if (caught_up_count < next.get_majority_size()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "only {} of the {} new members of group={} are caught up", caught_up_count,
                      next.members.size(), group_);
  }
  return propose_entry(format::EntryKind::kReconfigure, format::encode_value(next, format_version_),
                       0, now);
}

Result<format::EntryId> Replica::propose_format(FormatVersion version, MonotonicTime now) {
  if (!options_.readable_versions.contains(version)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "format version={} is outside readable_versions={}", version,
                      options_.readable_versions);
  }
  if (!can_propose() || (has_unreleased_pairing() && !has_feature(version, Feature::kPairings)))
    return make_cannot_propose_error(group_);
  return propose_entry(format::EntryKind::kSetFormat,
                       format::encode_value(version, format_version_), 0, now);
}

format::EntryId Replica::prepare_entry(format::EntryKind kind, Buffer body,
                                       std::uint32_t offset_count) {
  const format::EntryId parent = log_.get_head();
  format::Entry entry =
      format::make_entry({.group = group_,
                          .prepared_in = view_,
                          .op = parent.op + 1,
                          .parent = parent.checksum,
                          .end_offset = log_.get_end_offset(parent.op) + offset_count,
                          .kind = kind,
                          .body = std::move(body)},
                         format_version_);
  const format::EntryId id = entry.get_id();
  const bool is_reserved = reserve_offsets_through(entry.end_offset);
  CHECK(is_reserved, "group={} end_offset={} offset_limit={}", group_, entry.end_offset,
        get_durable_state().offset_limit);
  const std::uint64_t position = log_.get_position(parent.op);
  Buffer frame;
  for (Peer& peer : peers_) {
    if (peer.stream.sent != parent.op || !peer.is_connected()) continue;
    if (position - peer.stream.window_start > 2 * options_.max_pipeline_size) {
      hit_probe<"vsr.stream_window_full">();
      continue;
    }
    if (frame.empty()) {
      frame = format::encode_frame(Prepare{.group = group_,
                                           .commit = commit_,
                                           .entry = entry.frame,
                                           .replicated_op = get_replicated_op()},
                                   format_version_);
    }
    // The time for which the group was idle is not a lag.
    if (peer.stream.acknowledged == parent.op) {
      peer.stream.sample_op = id.op;
      peer.stream.sample_time = now_;
    }
    peer.stream.sent = id.op;
    effects_.send_frame(peer.node, frame);
  }
  append_entry(std::move(entry));
  if (is_blocking(kind)) current_.blocking_op = id.op;
  ++statistics_.proposed_entry_count;
  return id;
}

void Replica::advance_primary() {
  commit_acknowledged_entries();
  // An inherited kReconfigure or kSetFormat entry commits first, by acknowledgements of StartView.
  if (!is_primary() || !is_operating() || current_.view_start_op ||
      current_.blocking_op > commit_) {
    return;
  }
  // StartView precedes the first Prepare, so a backup's two writes overlap.
  announce_changes();
  // The body tells two histories apart even if an old disk leads the same view from the same log.
  current_.view_start_op = prepare_entry(format::EntryKind::kViewStart,
                                         format::encode_value(boot_id_, format_version_), 0)
                               .op;
}

Result<> Replica::receive_message(NodeId /*sender*/, const Prepare& prepare) {
  format::Entry entry = TRY(parse_peer_entry(prepare.entry, group_, options_.readable_versions));
  if (entry.prepared_in == view_ && !is_view_primary()) {
    current_.deadline = now_ + options_.failure_timeout;
    current_.primary_head = std::max(current_.primary_head, entry.op);
    current_.primary_commit = std::max(current_.primary_commit, prepare.commit);
    replicated_op_ = prepare.replicated_op;
  }
  if (is_backup() && entry.prepared_in == view_ && get_parent_id(entry) == log_.get_head() &&
      !is_backlogged() && effects_.has_entry_space(entry.frame.size()) && admit_entry(entry)) {
    append_entry(std::move(entry));
  } else if (entry.op > commit_ && !log_.contains(entry.get_id()) &&
             staged_.get_size() < options_.max_pipeline_size && effects_.has_staging_space()) {
    // Whatever its view, the entry may belong to the next log that this replica installs.
    staged_.add_entry(std::move(entry));
  }
  if (is_backup()) advance_backup();
  return {};
}

void Replica::advance_backup() {
  while (const format::Entry* child = staged_.find_child(log_.get_head(), view_)) {
    if (!effects_.has_entry_space(child->frame.size())) break;
    if (is_backlogged() || !admit_entry(*child)) break;
    append_entry(*child);
  }
  commit_through(std::min(current_.primary_commit, log_.get_head().op));
}

void Replica::send_prepare_ok() {
  const NodeId primary = get_view_primary().node;
  if (!is_operating() || primary == identity_.node) return;
  // Until the primary has the seal, only the heartbeats that carry it acknowledge.
  if (is_sealed_ && !find_primary_peer()->heartbeat.is_sealed) return;
  send_message(primary, PrepareOk{.group = group_,
                                  .incarnation = identity_.incarnation,
                                  .view = view_,
                                  .head = log_.get_id(get_durable_op())});
}

void Replica::receive_message(NodeId sender, const PrepareOk& prepare_ok) {
  Peer* peer = peers_.find_peer(sender);
  if (!is_primary() || prepare_ok.view != view_ || peer == nullptr ||
      peer->heartbeat.incarnation != prepare_ok.incarnation) {
    return;
  }
  record_acknowledgement(*peer, prepare_ok.head);
  commit_acknowledged_entries();
}

void Replica::record_acknowledgement(Peer& peer, format::EntryId head) {
  // An op below the base is committed, so its acknowledgement only measures progress. It cannot be
  // compared, so it must not be the first of a learner, which may belong to another history.
  if (head.op < log_.get_base_op() && !peer.is_member() && !peer.stream.acknowledged) return;
  if (head.op >= log_.get_base_op() && !log_.contains(head)) {
    if (statistics_.checksum_mismatch_count++ == 0) {
      log_warning("event=acknowledgement_mismatch group={} view={} node={} op={}", group_, view_,
                  peer.node, head.op);
    }
    return;
  }
  ReplicationStream& stream = peer.stream;
  const Op log_head = log_.get_head().op;
  stream.acknowledged = std::max(stream.acknowledged.value_or(Op{}), head.op);
  stream.window_start = std::max(stream.window_start, log_.get_position(head.op));
  if (head.op >= stream.sample_op) {
    stream.sample_op = log_head;
    stream.sample_time = now_;
  }
  if (head.op < stream.sent) return;
  stream.sent = head.op;
  // The peer has everything that it was sent. The head in StartView makes it fetch the rest.
  if (head.op < log_head) send_message(peer.node, make_heartbeat(peer));
}

void Replica::commit_acknowledged_entries() {
  if (!is_operating()) return;
  std::array<Op, kMaxMemberCount> durable_ops{get_durable_op()};
  std::size_t op_count = 1;
  for (const Peer& peer : peers_) {
    if (peer.is_member()) durable_ops.at(op_count++) = peer.stream.acknowledged.value_or(Op{});
  }
  const std::span<const Op> ops(durable_ops.data(), op_count);
  replicated_op_ = op_count == membership_.members.size() ? std::ranges::min(ops) : Op{};
  Op majority_op = commit_;
  for (const Op op : ops) {
    if (op <= majority_op) continue;
    const std::size_t count = std::ranges::count_if(ops, [op](Op other) { return other >= op; });
    if (count >= membership_.get_majority_size()) majority_op = op;
  }
  commit_through(majority_op);
}

bool Replica::is_caught_up(const Peer& peer) const {
  const ReplicationStream& stream = peer.stream;
  const Op head = log_.get_head().op;
  // A learner that is not fresh yet could not count toward a majority of the next epoch.
  return peer.is_connected() && peer.heartbeat.can_acknowledge && peer.is_fresh() &&
         stream.acknowledged && stream.sent == head &&
         (stream.acknowledged == head || now_ - stream.sample_time < options_.failure_timeout / 2);
}

}  // namespace vrlog::vsr
