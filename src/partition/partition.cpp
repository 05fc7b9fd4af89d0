#include "partition/partition.h"

#include "base/checksum.h"
#include "base/completion.h"
#include "base/probe.h"
#include "partition/append_handler.h"
#include "partition/compaction/compactor.h"
#include "partition/delete_handler.h"
#include "partition/expirer.h"
#include "partition/offset_handler.h"
#include "partition/record_store.h"
#include "partition/retention.h"
#include "partition/snapshot.h"
#include "partition/transaction_handler.h"
#include "vsr/protocol_entry.h"

namespace vrlog::partition {
namespace {

class SegmentPartition final : public Partition, private storage::SegmentListener {
 public:
  SegmentPartition(GroupId group, std::string directory, vsr::StateMachineHost& host,
                   storage::SegmentCache& cache, const io::Clock& clock)
      : context_{.group = group,
                 .host = host,
                 .loop = cache.get_loop(),
                 .cache = cache,
                 .clock = clock,
                 .segments = storage::SegmentLog(group, std::move(directory), cache, *this)} {}

  Result<> open_segments() override {
    TRY(context_.ranges.open_files());
    return segments_.get_recovery().open_segments();
  }
  void set_carried_runs(std::vector<storage::RecordRun> runs) override {
    segments_.get_recovery().set_carried_runs(std::move(runs));
  }
  void close_segments(Task on_closed) override {
    const Completion completion(std::move(on_closed));
    segments_.close_segments(completion.add_part());
    context_.ranges.close_files(completion.add_part());
    completion.seal_parts();
  }
  void set_config(const TopicConfig& config) override {
    const TopicConfig previous = std::exchange(context_.config, config);
    compactor_.handle_config_change(previous);
    expirer_.handle_config_change(previous);
    if (config.retention_bytes != previous.retention_bytes && may_need_trim())
      context_.host.request_checkpoint();
  }
  vsr::OffsetRange get_offset_range() const override {
    return {log_.get_low_watermark(), log_.end_offset};
  }
  std::optional<LeaderEpoch> find_client_epoch() const override { return log_.get_leader_epoch(); }
  bool is_backlogged() const override { return segments_.is_backlogged(); }
  vsr::RecordStore* get_record_store() override { return &record_store_; }

  PartitionStatistics get_statistics() const override {
    PartitionStatistics statistics = context_.statistics;
    statistics.producer_count = context_.state.producers.get_rows().get_producer_count();
    statistics.is_producer_table_full = context_.state.producers.is_full();
    statistics.segment_count = segments_.get_segment_count();
    if (const auto start = context_.get_visible_transactions().find_oldest_start())
      statistics.transaction_age = (context_.get_log_time() - *start) * 1ms;
    return statistics;
  }

  Result<> apply_entry(const format::Entry& entry) override {
    // The initial state takes the role of a checkpoint.
    if (entry.op == Op{1}) segments_.get_recovery().adopt_range({});
    const FormatVersion next_version = vsr::get_next_format_version(entry);
    if (!log_.delayed_deletions.empty() && next_version < HideRecordsCommand::kFirstVersion) {
      const DeleteRecordsCommand last_deletion = log_.delayed_deletions.back().deletion;
      TRY(apply_command(last_deletion));
    }
    context_.state.select_format(next_version);
    if (entry.kind == format::EntryKind::kSetFormat) segments_.get_gap_finder().reset_result();
    if (entry.kind == format::EntryKind::kViewStart) context_.state.start_epoch();
    if (entry.kind == format::EntryKind::kCommand) {
      const Command command = TRY(format::decode_value<Command>(entry.body, entry.version));
      context_.sealed_transactions.reset();
      TRY(std::visit([this](const auto& value) { return this->apply_command(value); }, command));
      compactor_.handle_log_change();
    }
    if (vsr::get_next_format_version(entry) < ExpiredProducers::kFirstVersion) {
      log_.expired_producers = {};
    }
    if (entry.end_offset == log_.end_offset) return {};
    return make_error(ErrorCode::kCorruption,
                      "op={} of group={} declares end_offset={}, but its records end at offset={}",
                      entry.op, context_.group, entry.end_offset, log_.end_offset);
  }

  Buffer save_snapshot(FormatVersion version) const override {
    return encode_snapshot(log_, context_.state.producers.get_rows(), version);
  }

  std::shared_ptr<const vsr::FrozenState> freeze_state() override {
    return std::make_shared<FrozenPartition>(
        StoredState{log_, context_.state.producers.freeze_rows()});
  }

  std::size_t estimate_snapshot_size(FormatVersion version) const override {
    return estimate_producers_size(context_.state.producers.get_rows(), version);
  }

  std::optional<Checksum> find_incremental_digest(FormatVersion version) const override {
    return compute_checksum(format::encode_value(log_, version),
                            context_.state.producers.get_rows().get_checksum());
  }

  Result<> load_snapshot(const Buffer& bytes, FormatVersion version) override {
    return make_load_job({bytes}, version)().map([](Task adopt) { adopt(); });
  }

  LoadJob make_load_job(const std::vector<Buffer>& chain, FormatVersion version) override {
    return [this, chain, version]() -> Result<Task> {
      StoredState state = TRY(decode_snapshots(chain, version));
      return Task([this, state = std::move(state)]() mutable { adopt_state(std::move(state)); });
    };
  }

  void sync_records(Task on_synced) override {
    start_checkpoint();
    segments_.sync_batches(std::move(on_synced));
  }

  std::optional<vsr::CarriedChunk> carry_records(vsr::OffsetRange carried, Offset end) override {
    const auto records = segments_.carry_batches({carried.start, carried.end}, end);
    if (!records) return std::nullopt;
    start_checkpoint();
    const storage::RecordRun& run = records->run;
    return vsr::CarriedChunk{
        records->keeps_pinned_runs,
        {.range = {run.start, run.end}, .bytes = run.batches, .layout = run.segment_layout}};
  }

  void handle_checkpoint_durable() override {
    segments_.get_retention().delete_segments_below(checkpoint_start_offset_);
    context_.ranges.handle_checkpoint_durable();
    // A segment that was written under the present limits is never worth the copy, unless a
    // compaction pass has left only its last batches.
    std::optional<std::uint64_t> min_size =
        ends_compaction_pass() ? 0 : get_max_segment_size(context_.config);
    if (segments_.get_gap_finder().has_found_gap()) min_size.reset();
    segments_.get_trimmer().schedule_trim(checkpoint_start_offset_, min_size);
    if (checkpoint_start_offset_ < log_.get_segment_start()) context_.host.request_checkpoint();
  }

  std::string find_revert_blocker(FormatVersion version) const override {
    if (version < DeleteRecordsCommand::kFirstVersion && delete_handler_.has_proposals()) {
      return "a DeleteRecords request that is in progress; try again";
    }
    if (std::string blocker = transaction_handler_.find_revert_blocker(version); !blocker.empty())
      return blocker;
    if (version < CompactCommand::kFirstVersion && compactor_.has_proposals())
      return "a compaction that is in progress; try again";
    if (version < CompactCommand::kFirstVersion && append_handler_.has_unapplied_gap())
      return "mirrored gaps that are being appended; stop the mirror";
    return log_.find_revert_blocker(version);
  }

  std::optional<bool> poll_expired_gap() override {
    const std::optional<bool> has_gap = segments_.get_gap_finder().poll_gap();
    return has_gap == true && segments_.get_trimmer().is_trimming() ? std::nullopt : has_gap;
  }

  void start_leading() override {
    context_.log_time_origin = context_.clock.get_monotonic_time() - (log_.log_time.value * 1ms);
    append_handler_.start_leading();
    context_.ranges.start_leading();
    compactor_.start_leading();
  }

  void prepare_handover() override { append_handler_.prepare_handover(); }
  void handle_full_replication() override { context_.salvageable_end = log_.end_offset; }

  void stop_leading() override {
    append_handler_.stop_leading();
    transaction_handler_.stop_leading();
    fetch_handler_.stop_leading();
    offset_handler_.stop_leading();
    delete_handler_.stop_leading();
    compactor_.stop_leading();
    expirer_.stop_leading();
  }

  void handle_request(vsr::Request request, vsr::ReplyCallback on_reply) override {
    Responder responder{.version = request.version, .on_reply = std::move(on_reply)};
    switch (static_cast<Operation>(request.operation)) {
      case Operation::kAppend:
        return append_handler_.handle_append(request, std::move(responder));
      case Operation::kTransactionalAppend:
        return transaction_handler_.handle_append(request, std::move(responder));
      case Operation::kUpdateTransaction:
        return dispatch_request<UpdateTransactionRequest>(transaction_handler_, request,
                                                          std::move(responder));
      case Operation::kDescribeProducers:
        return dispatch_request<DescribeProducersRequest>(transaction_handler_, request,
                                                          std::move(responder));
      case Operation::kFetch:
        return dispatch_request<FetchRequest>(fetch_handler_, request, std::move(responder));
      case Operation::kCancelFetch:
        return dispatch_request<CancelFetchRequest>(fetch_handler_, request, std::move(responder));
      case Operation::kListOffset:
        return dispatch_request<ListOffsetRequest>(offset_handler_, request, std::move(responder));
      case Operation::kDeleteRecords:
        return dispatch_request<DeleteRecordsRequest>(delete_handler_, request,
                                                      std::move(responder));
      case Operation::kUndeleteRecords:
        return dispatch_request<UndeleteRecordsRequest>(delete_handler_, request,
                                                        std::move(responder));
      case Operation::kPreviewRetention:
        return dispatch_request<PreviewRetentionRequest>(*this, request, std::move(responder));
      case Operation::kEpochEnd:
        return dispatch_request<EpochEndRequest>(offset_handler_, request, std::move(responder));
    }
    // No reply type fits an unknown operation, and each of them starts with its status.
    responder.send_reply(Status::kInvalidRequest);
  }

  void flush_requests() override {
    transaction_handler_.flush_updates();
    append_handler_.flush_appends();
    offset_handler_.flush_queries();
  }

  void handle_tick() override {
    append_handler_.handle_tick();
    delete_handler_.handle_tick();
    compactor_.handle_tick();
    expirer_.handle_tick();
  }

  Duration get_idle_duration() const override {
    if (append_handler_.needs_tick()) return Duration::zero();
    return std::min(
        {delete_handler_.get_idle_duration(),
         compute_expiry_delay(context_.state, context_.config, context_.get_log_time())});
  }

 private:
  void adopt_state(StoredState state) {
    segments_.get_gap_finder().reset_result();
    if (state.log.get_segment_start() < log_.get_segment_start())
      segments_.get_retention().lower_start(state.log.get_segment_start());
    log_ = std::move(state.log);
    context_.state.producers.load_rows(std::move(state.producers));
    const Result<> adopted =
        segments_.get_recovery().adopt_checkpoint({log_.get_segment_start(), log_.end_offset});
    if (!adopted) return handle_segment_error(adopted.error());
    // A revert checks only these layouts.
    for (const auto& [layout, start] : log_.layouts)
      segments_.get_recovery().restore_lost_segment(start, layout);
    segments_.get_recovery().verify_suspected_ranges();
    context_.ranges.handle_snapshot();
    if (segments_.get_retention().has_expired_segments() || may_need_trim())
      context_.host.request_checkpoint();
  }

  bool may_need_trim() const {
    return std::cmp_less(get_max_segment_size(context_.config), context_.config.segment_bytes) &&
           segments_.get_table().get_first_base_offset() < log_.get_segment_start();
  }

  bool ends_compaction_pass() const {
    return log_.compaction.end_offset > log_.start_offset &&
           log_.compaction.examined_end > log_.compaction.end_offset;
  }

  void start_checkpoint() {
    checkpoint_start_offset_ = log_.get_segment_start();
    context_.ranges.handle_checkpoint_start();
  }

  template <typename Body>
  void dispatch_request(auto& handler, const vsr::Request& request, Responder responder) const {
    const Result<Body> body = format::decode_value<Body>(request.body, request.version);
    if (!body) return responder.send_reply(typename Body::Reply{.status = Status::kInvalidRequest});
    if (context_.config.is_deleted && !std::same_as<Body, UpdateTransactionRequest>)
      return responder.send_reply(typename Body::Reply{.status = Status::kRetry});
    handler.handle_request(*body, std::move(responder));
  }

  void handle_request(const PreviewRetentionRequest& request, Responder responder) const {
    responder.send_reply(
        preview_retention(log_, context_.config, request, context_.get_log_time()));
  }

  Result<> apply_command(const AppendCommand& command) {
    const Offset first_offset = log_.end_offset;
    TRY(context_.state.apply_command(command));
    // The segments are ahead after an import, and while boot replays what they already hold.
    if (command.starts_segment && segments_.get_range().end == first_offset) {
      segments_.seal_segment();
    }
    TRY(segments_.append_entry_batches(command.batches, log_.layouts.back().layout));
    context_.statistics.appended_bytes += command.batches.size();
    fetch_handler_.wake_fetches();
    return {};
  }

  Result<> apply_command(const RaiseEpochCommand& command) {
    if (command.leader_epoch > log_.get_leader_epoch()) {
      context_.state.start_epoch(command.leader_epoch);
    }
    return {};
  }

  // The other commands can raise the start of the segments.
  Result<> apply_command(const auto& command) {
    const auto previous = std::pair(log_.start_offset, log_.compaction.revision);
    TRY(context_.state.apply_command(command));
    if (std::pair(log_.start_offset, log_.compaction.revision) == previous) return {};
    context_.ranges.handle_state_change();
    hit_probe<"partition.records_expired">();
    segments_.get_retention().advance_start(log_.get_segment_start());
    // On a full disk the checkpoint may need the space that the deletion frees.
    if (context_.is_disk_full()) segments_.get_retention().delete_expired_segments();
    context_.host.request_checkpoint();
    return {};
  }

  void handle_segment_error(const Error& error) override {
    context_.host.report_fatal_error({error.code, error.message, ErrorCause::kStoredFile});
  }
  void handle_backlog_change() override { context_.host.resume_applying(); }
  Offset get_applied_end() const override { return log_.end_offset; }
  storage::SegmentLayout find_oldest_layout(storage::OffsetInterval range) const override {
    if (range.start < log_.start_offset || range.start >= log_.end_offset)
      return storage::kMinSegmentLayout;
    storage::SegmentLayout oldest = log_.find_layout_and_end(range.start).first;
    for (const auto& [layout, start] : log_.layouts) {
      if (start > range.start && start < range.end) oldest = std::min(oldest, layout);
    }
    return oldest;
  }
  void handle_damage() override { context_.host.request_repair(); }

  Context context_;
  LogState& log_ = context_.state.log;
  storage::SegmentLog& segments_ = context_.segments;
  AppendHandler append_handler_{context_};
  TransactionHandler transaction_handler_{context_, append_handler_};
  FetchHandler fetch_handler_{context_};
  OffsetHandler offset_handler_{context_};
  DeleteHandler delete_handler_{context_};
  Expirer expirer_{context_};
  Compactor compactor_{context_};
  SegmentRecordStore record_store_{context_, fetch_handler_};
  // The start of the segments in the checkpoint that is being written.
  Offset checkpoint_start_offset_;
};

}  // namespace

std::unique_ptr<Partition> create_partition(GroupId group, std::string directory,
                                            vsr::StateMachineHost& host,
                                            storage::SegmentCache& cache, const io::Clock& clock) {
  return std::make_unique<SegmentPartition>(group, std::move(directory), host, cache, clock);
}

Buffer get_entry_batches(const format::Entry& entry) {
  if (entry.kind != format::EntryKind::kCommand) return {};
  const Result<Command> command = format::decode_value<Command>(entry.body, entry.version);
  const auto* append = command ? std::get_if<AppendCommand>(&*command) : nullptr;
  return append != nullptr ? append->batches : Buffer();
}

Result<vsr::OffsetRange> check_snapshot(const Buffer& snapshot, FormatVersion version) {
  const LogState log = TRY(decode_snapshots({snapshot}, version)).log;
  return vsr::OffsetRange{log.get_segment_start(), log.end_offset};
}

}  // namespace vrlog::partition
