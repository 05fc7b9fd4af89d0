// Fetching entries from peers, for catch-up, view changes and the repair of holes.
#include "base/probe.h"
#include "vsr/protocol_entry.h"
#include "vsr/replica.h"

namespace vrlog::vsr {
namespace {

// A receiver processes a reply in one event-loop iteration, which delays the other groups of its
// shard. While the group serves, a reply has at most this many entries, plus kCatchUpFactor times
// those appended since the previous reply. The gap therefore closes at any rate and round-trip
// time.
constexpr std::uint64_t kBaseReplyEntryCount = 64;
constexpr std::uint64_t kCatchUpFactor = 4;

}  // namespace

std::optional<format::EntryId> Replica::find_missing_entry() const {
  for (const auto* target : {&current_.target, &recorded_head_, &lost_head_}) {
    if (!*target) continue;
    const format::EntryId missing = (*target)->missing;
    if (missing.op > commit_ && !log_.contains(missing)) return missing;
    // The chain is complete and waits for an offset reservation.
    break;
  }
  return std::nullopt;
}

// Keeps one request in flight while entries are missing. The disk and the host set the pace.
void Replica::fetch_entries() {
  fetcher_.expire_request(now_);
  if (fetcher_.get_pending_source() != NodeId{}) return;
  if (const Peer* primary = is_backup() ? find_primary_peer() : nullptr;
      primary != nullptr && primary->is_connected_member() && primary->heartbeat.view <= view_) {
    const Op next_op = log_.get_head().op + 1;
    if (is_saving_space()) {
      if (current_.primary_commit >= next_op) request_state_transfer(primary->node);
      return;
    }
    if (primary->first_cached_op <= next_op) {
      fetcher_.set_needs_state_transfer(false);
      const format::Entry* staged = staged_.find_child(log_.get_head(), view_);
      if (staged != nullptr && !effects_.has_entry_space(staged->frame.size())) return;
      if (current_.primary_head >= next_op) request_entries(primary->node, next_op, std::nullopt);
      return;
    }
  }
  const Op first_op = commit_ + 1;
  const std::optional<format::EntryId> missing = find_missing_entry();
  const NodeId donor = fetcher_.choose_donor(current_.target_source, first_op);
  const NodeId source = fetcher_.choose_source(current_.target_source, [&](const Peer& peer) {
    if (donor == NodeId{}) return missing.has_value();
    return peer.commit >= first_op && peer.first_cached_op <= first_op;
  });
  fetcher_.set_needs_state_transfer(source == NodeId{} && donor != NodeId{});
  if (source != NodeId{}) {
    request_entries(source, first_op, missing);
  } else if (fetcher_.needs_state_transfer() && fetcher_.is_request_due(now_)) {
    hit_probe<"vsr.state_transfer_requested">();
    fetcher_.rotate_donor(now_);
    request_state_transfer(donor);
  }
}

// On a full disk the transfer imports nothing, but it deletes the records that have expired.
void Replica::request_state_transfer(NodeId donor) {
  if (fetcher_.admit_state_transfer(is_disk_full_, now_)) effects_.request_state_transfer(donor);
}

void Replica::request_entries(NodeId source, Op first_op, std::optional<format::EntryId> missing) {
  const format::DurableState& durable = get_durable_state();
  // The reply could not be stored before the pending write of the durable record completes.
  const bool awaits_write =
      durable.offset_limit < offset_limit_ || durable.checkpoint.entry.op < installed_op_;
  if (!fetcher_.is_request_due(now_) || awaits_write || is_backlogged()) return;
  send_message(source, GetEntries{.group = group_,
                                  .request_id = fetcher_.start_request(source, now_),
                                  .first_op = first_op,
                                  .missing = missing});
}

Op Replica::choose_last_reply_op(const Peer& peer, Op first_op) const {
  const Op head = log_.get_head().op;
  const StartView* start_view = is_backup() ? find_start_view() : nullptr;
  const bool is_serving =
      start_view != nullptr ? start_view->is_serving && !suspects_primary() : announced_.is_serving;
  if (!is_serving || first_op > head) return head;
  const std::uint64_t appended_count =
      head - std::min(head, peer.head_at_partial_reply.value_or(head));
  return first_op + (kBaseReplyEntryCount - 1 + (kCatchUpFactor * appended_count));
}

void Replica::receive_message(NodeId sender, const GetEntries& request) {
  if (get_fork()) return;
  const Op head = log_.get_head().op;
  Entries reply{.group = group_,
                .request_id = request.request_id,
                .first_cached_op = log_.get_base_op() + 1,
                .commit = commit_};
  std::size_t size = 0;
  const auto add_entry = [&](const format::Entry* entry) {
    if (entry == nullptr || size >= options_.fetch_window_size) return false;
    reply.entries.push_back(entry->frame);
    size += entry->frame.size();
    return true;
  };
  if (request.missing && request.first_op > commit_) {
    for (format::EntryId id = *request.missing; id.op >= request.first_op;) {
      const format::Entry* entry =
          log_.contains(id) ? log_.find_entry(id.op) : staged_.find_entry(id);
      if (!add_entry(entry)) break;
      id = get_parent_id(*entry);
    }
    std::ranges::reverse(reply.entries);
  } else {
    Peer* peer = peers_.find_peer(sender);
    const Op last_op = peer != nullptr ? choose_last_reply_op(*peer, request.first_op) : head;
    Op op = request.first_op;
    while (op <= last_op && add_entry(log_.find_entry(op))) ++op;
    if (peer != nullptr) {
      const bool is_partial = op <= head && !reply.entries.empty();
      peer->head_at_partial_reply = is_partial ? std::optional(head) : std::nullopt;
    }
    // The next Prepare follows this reply without a gap, which ends the peer's catch-up.
    if (peer != nullptr && is_primary() && op > head) {
      peer->stream.sent = head;
      peer->stream.window_start = log_.get_position(head);
    }
  }
  send_message(sender, reply);
}

Result<> Replica::receive_message(NodeId sender, const Entries& reply) {
  Peer* peer = peers_.find_peer(sender);
  if (get_fork() || (peer != nullptr && peer->has_forked)) return {};
  std::vector<format::Entry> entries;
  entries.reserve(reply.entries.size());
  Op first_cached_op = reply.first_cached_op;
  for (const Buffer& bytes : reply.entries) {
    Result<format::Entry> entry = parse_peer_entry(bytes, group_, options_.readable_versions);
    if (entry ? entry->op <= reply.commit && get_next_format_version(*entry) > format_policy_.floor
              : entry.error().code == ErrorCode::kUnsupportedVersion) {
      // The cluster has left that version. A state transfer takes the replica past its entries.
      hit_probe<"vsr.entries_of_retired_format">();
      first_cached_op = reply.commit + 1;
      break;
    }
    entries.push_back(TRY(std::move(entry)));
  }
  bool has_progress = false;
  if (peer != nullptr && sender == fetcher_.get_pending_source()) {
    has_progress = first_cached_op > std::max(peer->first_cached_op, commit_ + 1);
    peer->first_cached_op = first_cached_op;
    peer->commit = reply.commit;
  }
  statistics_.fetched_entry_count += entries.size();
  for (format::Entry& entry : entries) {
    if (entry.op <= commit_) continue;
    if (entry.op <= reply.commit) {
      has_progress |= adopt_committed_entry(sender, std::move(entry));
    } else if (!log_.contains(entry.get_id())) {
      has_progress |= staged_.add_entry(std::move(entry));
    }
  }
  if (has_progress || (sender == fetcher_.get_pending_source() && reply.commit <= commit_))
    record_repair_reply(sender, has_progress);
  fetcher_.complete_request(sender, reply.request_id, has_progress, now_);
  needs_advance_ = true;
  return {};
}

// A committed entry may replace a suffix in any view: no entry that conflicts with it can commit.
// Returns false if the entry does not follow an entry of the log, or the WAL has no space for it.
bool Replica::adopt_committed_entry(NodeId sender, format::Entry entry) {
  const Op op = entry.op;
  if (!log_.contains(entry.get_id())) {
    if (!log_.contains(get_parent_id(entry))) {
      if (op == commit_ + 1) exclude_forked_peer(sender, commit_);
      reserve_offsets_through(entry.end_offset);
      return false;
    }
    commit_through(op - 1);
    handle_unknown_commit();
    if (!effects_.has_entry_space(entry.frame.size())) return false;
    if (!admit_entry(entry)) return true;
    truncate_after(op - 1);
    append_entry(std::move(entry));
  }
  commit_through(op);
  return true;
}

}  // namespace vrlog::vsr
