#include "safety_checker.h"

#include <stdexcept>

namespace vrlog::vsr {
namespace {

template <typename... Arguments>
void require_condition(bool condition, fmt::format_string<const Arguments&...> pattern,
                       const Arguments&... arguments) {
  if (!condition) throw std::logic_error(fmt::format(pattern, arguments...));
}

}  // namespace

void SafetyChecker::check_frame(const DiskImage& disk, std::uint64_t boot_id,
                                const format::Frame& frame) {
  if (frame.envelope.type == Prepare::kFrameType) {
    const Buffer entry = format::decode_frame<Prepare>(frame).value().entry;
    check_leadership(disk, boot_id, format::parse_entry(entry, {}).value().prepared_in);
  } else if (frame.envelope.type == PrepareOk::kFrameType) {
    const auto prepare_ok = format::decode_frame<PrepareOk>(frame).value();
    check_acknowledgement(disk, prepare_ok.view, prepare_ok.head);
  } else if (frame.envelope.type == Heartbeat::kFrameType) {
    const auto heartbeat = format::decode_frame<Heartbeat>(frame).value();
    if (const auto* start_view_ok = heartbeat.find_message<StartViewOk>()) {
      check_acknowledgement(disk, heartbeat.view, start_view_ok->head);
    } else if (heartbeat.find_message<StartView>() != nullptr) {
      check_leadership(disk, boot_id, heartbeat.view);
    } else if (heartbeat.view_message) {
      check_action(disk, heartbeat.view);
    }
  }
}

void SafetyChecker::check_action(const DiskImage& disk, format::EpochView view) {
  const format::Member member = disk.state.identity;
  require_condition(disk.get_view() >= view, "node={} acts in view={} with durable view={}",
                    member.node, view, disk.get_view());
  format::EpochView& acted_view = acted_views_[member];
  require_condition(view >= acted_view, "node={} acts in view={} after view={}", member.node, view,
                    acted_view);
  acted_view = view;
}

void SafetyChecker::check_leadership(const DiskImage& disk, std::uint64_t boot_id,
                                     format::EpochView view) {
  check_action(disk, view);
  const format::DurableState& state = disk.state;
  require_condition(
      state.log_view == view && state.membership.get_primary(view.view) == state.identity,
      "node={} leads view={} with durable log_view={}", state.identity.node, view, state.log_view);
  require_condition(leader_boot_ids_.emplace(view, boot_id).first->second == boot_id,
                    "node={} leads view={} in a second boot", state.identity.node, view);
}

void SafetyChecker::check_acknowledgement(const DiskImage& disk, format::EpochView view,
                                          format::EntryId head) {
  check_action(disk, view);
  require_condition(disk.state.log_view == view && disk.contains(head),
                    "node={} acknowledges op={} in view={} before it is durable; log_view={}",
                    disk.state.identity.node, head.op, view, disk.state.log_view);
}

void SafetyChecker::check_entry_write(const DiskImage& disk, const format::Entry& entry) {
  require_condition(entry.end_offset <= disk.state.offset_limit,
                    "node={} writes end_offset={} above offset_limit={}", disk.state.identity.node,
                    entry.end_offset, disk.state.offset_limit);
}

void SafetyChecker::check_state_write(const DiskImage& disk, const format::DurableState& state) {
  const format::DurableState& previous = disk.state;
  const format::EpochView view{.epoch = state.membership.epoch, .view = state.view};
  require_condition(view >= disk.get_view() && state.log_view >= previous.log_view &&
                        state.offset_limit >= previous.offset_limit &&
                        state.checkpoint.entry.op >= previous.checkpoint.entry.op,
                    "node={} lowers its durable state in view={}", state.identity.node, view);
  require_condition(state.log_view <= view && state.checkpoint.entry.op <= state.commit &&
                        state.commit <= state.log_head.op,
                    "node={} writes view={} log_view={} checkpoint={} commit={} head={}",
                    state.identity.node, view, state.log_view, state.checkpoint.entry.op,
                    state.commit, state.log_head.op);
}

void SafetyChecker::check_fork(NodeId node, Fork fork) const {
  require_condition(forked_node_ != NodeId{}, "node={} reports a fork from peer={} at op={}", node,
                    fork.peer, fork.op);
}

void SafetyChecker::check_applied_entry(NodeId node, const format::Entry& entry) {
  if (node == forked_node_) return;
  if (entry.op <= get_commit()) {
    require_condition(is_committed(entry.get_id()), "two entries are committed at op={}", entry.op);
    return;
  }
  const Checksum parent = committed_.empty() ? Checksum{} : committed_.back();
  require_condition(entry.op == get_commit() + 1 && entry.parent == parent,
                    "op={} does not extend the committed log", entry.op);
  require_condition(
      entry.prepared_in.epoch == membership_.epoch && entry.version == format_version_,
      "op={} has epoch={} version={}, expected epoch={} version={}", entry.op,
      entry.prepared_in.epoch, entry.version, membership_.epoch, format_version_);
  const std::size_t holder_count =
      std::ranges::count_if(holders_[entry.get_id()],
                            [&](format::Member member) { return membership_.contains(member); });
  require_condition(holder_count >= membership_.get_majority_size(),
                    "op={} is committed after only {} members wrote it", entry.op, holder_count);
  committed_.push_back(entry.checksum);
  if (entry.kind == format::EntryKind::kReconfigure) {
    membership_ = format::decode_value<format::Membership>(entry.body, entry.version).value();
  } else if (entry.kind == format::EntryKind::kSetFormat) {
    format_version_ = format::decode_value<FormatVersion>(entry.body, entry.version).value();
  }
}

}  // namespace vrlog::vsr
