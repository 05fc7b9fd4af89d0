#include "replica/host/hosted_replica.h"

#include "format/features.h"
#include "storage/replica_files.h"

// The part of HostedReplica that opens and closes it, and performs the I/O of the protocol.
namespace vrlog::replica {
namespace {

// The entries of peers may fill the WAL queue to this multiple of the limit for requests.
constexpr std::uint64_t kPeerQueueFactor = 4;

}  // namespace

HostedReplica::HostedReplica(ReplicaContext& context, const GroupType& type, vsr::BootState boot)
    : context_(context),
      type_(type),
      group_(boot.durable.group),
      replica_(context.options.replica, *this, std::move(boot)),
      admission_(context.options.node_id, type),
      checkpointer_(context, *this) {}

Result<std::unique_ptr<HostedReplica>> HostedReplica::open_replica(
    ReplicaContext& context, const GroupType& type, vsr::BootState boot,
    const std::optional<storage::RecoveredCheckpoint>& checkpoint) {
  const GroupId group = boot.durable.group;
  const bool has_segments = !boot.is_new || checkpoint;
  ReplicaSnapshot snapshot;
  CheckpointAnnex annex;
  if (checkpoint) {
    snapshot = TRY(format::decode_value<ReplicaSnapshot>(checkpoint->content, checkpoint->version));
    const Buffer bytes =
        checkpoint->annex ? *checkpoint->annex
                          : TRY(storage::read_checkpoint_annex(
                                context.loop.get_disk(), context.store.get_replica_directory(group),
                                boot.durable.checkpoint));
    annex = format::decode_value<CheckpointAnnex>(bytes, checkpoint->version).value_or(annex);
    snapshot.lineage = annex.lineage;
  }
  boot.applied = snapshot.protocol_state;
  boot.boot_id = context.loop.generate_random();
  std::unique_ptr<HostedReplica> hosted(new HostedReplica(context, type, std::move(boot)));
  hosted->machine_ =
      TRY(type.create_machine({.group = group,
                               .host = *hosted,
                               .segment_directory = context.store.get_segment_directory(group),
                               .segment_cache = context.segment_cache,
                               .clock = context.running_clock,
                               .has_segments = has_segments,
                               .checkpoint = checkpoint}));
  if (vsr::RecordStore* records = hosted->machine_->get_record_store()) {
    records->remove_unlisted_files(annex.record_files, snapshot.end_offset);
  }
  if (checkpoint) {
    hosted->adopt_snapshot_header(snapshot);
    hosted->checkpointer_.continue_chain(
        TRY(load_checkpoint(*hosted->machine_, *checkpoint, snapshot)));
  }
  return hosted;
}

void HostedReplica::close_replica() {
  lifecycle_ = Lifecycle::kClosed;
  if (is_leading()) stop_leading();
  report_staged_size(0);
  report_retained_size(0);
  admission_.set_location({});
  admission_.answer_probes();
  proposals_.abandon_proposals();
  checkpointer_.cancel_checkpoints();
  served_calls_.fail_calls();
  transfer_.reset();
  repair_.reset();
  fork_monitor_.reset();
  snapshot_worker_.cancel_jobs();
}

void HostedReplica::report_fatal_error(const Error& error) {
  lifecycle_ = Lifecycle::kClosed;
  context_.owner.handle_replica_error(
      make_error(error.code, error.cause, "group {}: {}", group_, error.message).value());
}

void HostedReplica::send_frame(NodeId node, const Buffer& frame) {
  if (is_closed() || is_suspended_) return;
  if (fenced_nodes_.contains(node)) return;
  context_.network.send_frame(node, net::Lane::kReplication, frame);
}

void HostedReplica::write_entry(const format::Entry& entry) {
  if (is_closed()) return;
  if (const std::size_t limit = context_.store.get_max_entry_size(); entry.frame.size() > limit) {
    report_fatal_error(
        make_error(ErrorCode::kRefused,
                   "entry size={} exceeds this WAL's limit={}; give the node an empty "
                   "data directory and the wal_size of its peers",
                   entry.frame.size(), limit)
            .value());
    return;
  }
  wal_sequences_.push_element(context_.store.append_entry(entry));
  context_.owner.watch_wal_sequence(group_, wal_sequences_.back());
}

bool HostedReplica::should_defer_entries() {
  storage::ShardStore& store = context_.store;
  // Entries that are written while nothing is applied cannot be freed, and could block the writes
  // that let the replica resume.
  if (is_applying_paused()) return store.is_backlogged(group_);
  if (group_ == kControlGroup || !store.exceeds_queue_limit()) return false;
  const bool should_defer =
      (store.exceeds_queue_limit(kPeerQueueFactor) ||
       (type_.has_records() && get_time() < context_.shared_queue_end_time)) &&
      store.is_backlogged(group_);
  has_deferred_entries_ = has_deferred_entries_ || should_defer;
  return should_defer;
}

bool HostedReplica::has_staging_space() const {
  return context_.staged_size - reported_staged_size_ + replica_.get_staged_size() <
         2 * context_.options.entry_cache_size;
}

void HostedReplica::handle_backlog_cleared() {
  should_resume_entries_ = has_deferred_entries_;
  schedule_advance();
}

void HostedReplica::handle_wal_progress(storage::WalSequence durable_sequence) {
  std::size_t entry_count = 0;
  for (; !wal_sequences_.empty() && wal_sequences_.front() <= durable_sequence; ++entry_count) {
    wal_sequences_.pop_front();
  }
  if (entry_count == 0) return;
  replica_.handle_entries_durable(entry_count, get_time());
  schedule_advance();
}

void HostedReplica::archive_entries(const std::vector<format::Entry>& entries) {
  if (is_closed()) return;
  ++pending_archive_count_;
  fork_monitor_->archive_entries(entries, [this] { --pending_archive_count_; });
}

format::CheckpointViewStart HostedReplica::find_checkpoint_view_start(
    const format::DurableState& state) const {
  const Op op = state.checkpoint.entry.op;
  const Lineage::ViewStart start = lineage_.find_view_start(op);
  // During an installation, lineage_ is that of the donor.
  if (!has_feature(state.format_version, Feature::kForkEvidence) || !start.is_unique ||
      lineage_.head != replica_.get_applied_id()) {
    return {};
  }
  return {.checkpoint_op = op, .entry = start.id};
}

void HostedReplica::write_state(const format::DurableState& state) {
  if (is_closed()) return;
  // The record can release the archived entries in the WAL. The replica's file work runs in order.
  if (pending_archive_count_ > 0) {
    return context_.store.submit_replica_work(
        group_, [](io::Disk& /*disk*/, const std::string& /*path*/) { return Result<>(); },
        lifetime_.guard_callback([this, state] { write_state(state); }));
  }
  format::DurableState record = state;
  record.view_start = find_checkpoint_view_start(state);
  context_.store.write_state(record, lifetime_.guard_callback([this] {
    if (is_closed()) return;
    send_event(std::mem_fn(&vsr::Replica::handle_state_durable));
    checkpointer_.handle_state_durable();
    if (!replica_.get_durable_state().is_sealed) return;
    for (Task& on_durable : std::exchange(seal_waiters_, {})) on_durable();
  }));
}

void HostedReplica::seal_group(Task on_durable) {
  if (replica_.get_durable_state().is_sealed) return on_durable();
  seal_waiters_.push_back(std::move(on_durable));
  send_event(std::mem_fn(&vsr::Replica::seal_group));
}

RecordRepair& HostedReplica::get_record_repair() {
  if (!repair_) repair_.emplace(context_, replica_, *machine_->get_record_store(), *fork_monitor_);
  return *repair_;
}

void HostedReplica::request_repair() {
  if (!is_closed() && repair_) repair_->review_damage();
}

}  // namespace vrlog::replica
