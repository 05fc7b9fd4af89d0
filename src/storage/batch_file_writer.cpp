#include "storage/batch_file_writer.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

// The blocks of a job then fit in one huge page, unless it has one larger entry.
constexpr std::size_t kMaxJobSize = std::size_t{3} << 19U;
constexpr std::size_t kMaxJobEntryCount = 32;
// As for the WAL, a larger write should be physically contiguous.
constexpr std::size_t kMaxPlainBufferSize = std::size_t{64} << 10U;

AlignedBuffer allocate_write_buffer(std::size_t size) {
  return size <= kMaxPlainBufferSize ? AlignedBuffer(size)
                                     : AlignedBuffer::create_in_huge_pages(size);
}

}  // namespace

struct BatchFileWriter::JobResult {
  std::vector<LocatedBlock> blocks;
  // The frame of a WalReference for each entry.
  std::vector<Buffer> references;
};

struct BatchFileWriter::Job {
  std::string replica_path;
  // Of one file.
  std::vector<PendingEntry> entries;
  // Of their batches.
  std::size_t size = 0;

  Result<JobResult> write_entries(io::Disk& disk) const {
    OpenFile& open_file = *entries.front().open_file;
    if (!open_file.file) TRY(create_file(disk, open_file));
    JobResult result;
    const Buffer blocks = encode_entries(open_file, result.references);
    if (Result<> written = open_file.file->write_at(open_file.size, blocks); !written) {
      (void)open_file.file->set_size(open_file.size);
      return tl::make_unexpected(written.error());
    }
    if (open_file.file->is_unlinked())
      return make_error(ErrorCode::kNotFound, "a batch file in path={} was deleted", replica_path);
    result.blocks = locate_blocks(blocks, open_file.size);
    open_file.size += blocks.size();
    return result;
  }

  Result<> create_file(io::Disk& disk, OpenFile& open_file) const {
    open_file.file =
        TRY(disk.open_file(entries.front().name.get_path(replica_path), kDirectWriteOptions));
    TRY(make_error_final(disk.sync_directory(replica_path)));
    return make_error_final(disk.sync_directory(replica_path.substr(0, replica_path.rfind('/'))));
  }

  Buffer encode_entries(OpenFile& open_file, std::vector<Buffer>& references) const {
    std::size_t expected_size = 0;
    for (const PendingEntry& pending : entries)
      expected_size += (pending.batches.size() / 16 * 17) + (2 * io::kBlockSize);
    const AlignedBuffer buffer = allocate_write_buffer(expected_size);
    BufferBuilder output(buffer.get_memory(), buffer.get_bytes().size());
    for (const PendingEntry& pending : entries) {
      const std::size_t start = output.size();
      append_blocks(output, {&pending.batches, 1}, pending.entry.group,
                    {.alignment = io::kBlockSize, .backoff = &open_file.backoff});
      references.push_back(
          encode_reference(pending, open_file.size + start, output.size() - start));
    }
    if (output.data() == buffer.get_bytes().data()) return output.finish();
    // Records that imitate the block marker have made the builder grow.
    const AlignedBuffer larger_buffer(output.size());
    std::ranges::copy(output, larger_buffer.get_bytes().data());
    return larger_buffer.share_prefix(output.size());
  }

  static Buffer encode_reference(const PendingEntry& pending, std::uint64_t position,
                                 std::size_t size) {
    const format::Entry& entry = pending.entry;
    const std::size_t start = pending.batches.data() - entry.frame.data();
    const std::size_t end = start + pending.batches.size();
    return format::encode_frame(
        WalReference{.group = entry.group,
                     .prepared_in = entry.prepared_in,
                     .id = entry.get_id(),
                     .file = pending.name,
                     .position = position,
                     .size = static_cast<std::uint32_t>(size),
                     .prefix = entry.frame.slice(0, start),
                     .suffix = entry.frame.slice(end, entry.frame.size() - end)},
        entry.version);
  }
};

BatchFileWriter::BatchFileWriter(StoreContext& context, GroupId group, Op checkpoint)
    : context_(context),
      group_(group),
      replica_path_(get_replica_path(context.path, group)),
      checkpoint_(checkpoint),
      queue_(context.loop.create_disk_queue(io::DiskPriority::kBatchFile)),
      timer_(context.loop.create_timer([this] { handle_timer(); })) {}

void BatchFileWriter::add_recovered_file(BatchFileName name, const RecoveredBatchFile& recovered) {
  files_.push_back(
      {.name = name,
       .shared = std::make_shared<BatchFile>(
           BatchFile{.adopted_end = recovered.adopted_end.value_or(Offset{}), .is_sealed = true}),
       .last_op = recovered.last_op,
       .wal_end = context_.wal.get_head(),
       .may_truncate = recovered.adopted_end.has_value()});
  unapplied_entries_.push_back({.id = {.op = recovered.last_op}, .size = recovered.size});
  context_.referenced_size += recovered.size;
  start_timer();
}

WalSequence BatchFileWriter::append_entry(const format::Entry& entry, WalIndex& index,
                                          absl::FunctionRef<EntryBatches()> find_batches) {
  const bool is_candidate =
      credit_ > 0 || is_active_ || entry.frame.size() > context_.options.min_batch_file_entry_size;
  const EntryBatches content = is_candidate ? find_batches() : EntryBatches{};
  File* file = content.batches.empty() ? nullptr : select_file(entry, content);
  if (file == nullptr) return context_.wal.append_entry(make_wal_entry(entry), index);
  file->end_offset = entry.end_offset;
  file->last_op = entry.op;
  file->last_sequence = context_.wal.append_held_entry(make_wal_entry(entry), index);
  pending_entries_.push_back(
      {entry, content.batches, file->last_sequence, file->name, file->shared, file->open_file});
  unapplied_entries_.push_back({entry.get_id(), entry.frame.size(), file->shared});
  context_.referenced_size += entry.frame.size();
  has_recent_entry_ = true;
  schedule_job();
  return file->last_sequence;
}

BatchFileWriter::File* BatchFileWriter::select_file(const format::Entry& entry,
                                                    const EntryBatches& content) {
  if (!update_credit(entry, content.batches)) {
    close_file();
    return nullptr;
  }
  const Offset base_offset = BatchView(content.batches).get_base_offset();
  if (has_open_file()) {
    File& file = files_.back();
    if (!content.starts_segment && file.view == entry.prepared_in && file.end_offset == base_offset)
      return &file;
    close_file();
  }
  Permit permit = context_.batch_file_permits.acquire_permit(context_.options.max_open_batch_files);
  if (!permit) {
    deactivate_writer();
    return nullptr;
  }
  hit_probe<"storage.batch_file_started">();
  const BatchFileName name{base_offset, context_.loop.generate_random()};
  files_.push_back({.name = name,
                    .shared = std::make_shared<BatchFile>(BatchFile{
                        .path = name.get_path(replica_path_), .base_offset = base_offset}),
                    .open_file = std::make_shared<OpenFile>(),
                    .permit = std::move(permit),
                    .view = entry.prepared_in});
  start_timer();
  return &files_.back();
}

// Returns whether the entry goes to a file.
bool BatchFileWriter::update_credit(const format::Entry& entry, Bytes batches) {
  const StorageOptions& options = context_.options;
  const auto max_credit = static_cast<std::int64_t>(options.batch_file_credit);
  credit_ = std::clamp<std::int64_t>(
      credit_ + std::ssize(batches) - static_cast<std::int64_t>(options.min_batch_file_entry_size),
      0, max_credit);
  // A name keeps the space of a deleted segment, and boot reads all that is referenced.
  const bool is_allowed =
      has_feature(std::min(entry.version, context_.level), Feature::kBatchFiles) &&
      entry.op > checkpoint_ && !context_.space.is_nearly_full() &&
      context_.referenced_size < 2 * context_.get_referenced_size_target() &&
      !(has_open_file() && files_.back().shared->is_sealed);
  if (!is_allowed) credit_ = 0;
  if (!is_active_ && credit_ == max_credit) {
    is_active_ = options.batch_files_take_compressible_entries || !is_compressible(batches);
    if (!is_active_) credit_ = 0;
  }
  if (credit_ == 0) is_active_ = false;
  return is_active_;
}

void BatchFileWriter::deactivate_writer() {
  credit_ = 0;
  is_active_ = false;
  close_file();
}

void BatchFileWriter::close_file() {
  if (!has_open_file()) return;
  files_.back().permit.reset();
  // The last reference closes the descriptor, which can block.
  queue_->enqueue_job([open_file = std::move(files_.back().open_file)](io::Disk&) mutable -> Task {
    open_file.reset();
    return [] {};
  });
}

void BatchFileWriter::schedule_job() {
  if (std::exchange(is_writing_, true)) return;
  context_.loop.defer_task(lifetime_.guard_callback([this] { start_job(); }));
}

void BatchFileWriter::start_job() {
  for (; !pending_entries_.empty() && pending_entries_.front().shared->has_failed;
       pending_entries_.pop_front()) {
    context_.wal.release_entry(pending_entries_.front().sequence, {});
  }
  is_writing_ = !pending_entries_.empty() && !context_.has_failed;
  if (!is_writing_) return;
  const auto job = std::make_shared<Job>(Job{.replica_path = replica_path_});
  do {
    job->size += pending_entries_.front().batches.size();
    job->entries.push_back(std::move(pending_entries_.front()));
    pending_entries_.pop_front();
  } while (!pending_entries_.empty() && job->entries.size() < kMaxJobEntryCount &&
           pending_entries_.front().name == job->entries.front().name &&
           job->size + pending_entries_.front().batches.size() <= kMaxJobSize);
  queue_->submit_job([job](io::Disk& disk) { return job->write_entries(disk); },
                     lifetime_.guard_callback([this, job](const Result<JobResult>& result) {
                       finish_job(*job, result);
                     }));
}

void BatchFileWriter::finish_job(const Job& job, const Result<JobResult>& result) {
  // Without its directory or without space, the replica can still use the WAL.
  if (!result && result.error().code != ErrorCode::kNotFound) {
    context_.handle_file_error(result.error());
    if (context_.has_failed) return;
  }
  BatchFile& shared = *job.entries.front().shared;
  for (std::size_t index = 0; index < job.entries.size(); ++index) {
    context_.wal.release_entry(job.entries[index].sequence,
                               result ? result->references[index] : Buffer());
  }
  bool should_stop = !result;
  if (result) {
    const std::uint64_t size =
        result->blocks.back().get_end().position - result->blocks[0].position;
    context_.statistics.batch_file_written_bytes += size;
    context_.space.report_write(size);
    shared.blocks.insert(shared.blocks.end(), result->blocks.begin(), result->blocks.end());
    // Unlike a segment's writer, a job cannot defer the compression while the CPU is short.
    should_stop =
        !context_.options.batch_files_take_compressible_entries && size < job.size / 4 * 3;
  } else {
    hit_probe<"storage.batch_file_failed">();
    log_warning("event=batch_file_abandoned group={} cause={:?}", group_, result.error().message);
    shared.has_failed = true;
  }
  if (should_stop) {
    deactivate_writer();
  }
  if (shared.on_progress) shared.on_progress();
  start_job();
}

std::shared_ptr<BatchFile> BatchFileWriter::take_entry_file(format::EntryId id) {
  std::shared_ptr<BatchFile> file;
  // The other entries up to this op are abandoned, or are repetitions.
  std::erase_if(unapplied_entries_, [&](const StoredEntry& stored) {
    if (stored.id.op > id.op) return false;
    if (stored.id == id && !file) file = stored.shared;
    applied_entries_.push_back({.id = {id.op}, .size = stored.size});
    applied_size_ += stored.size;
    return true;
  });
  return file;
}

void BatchFileWriter::advance_checkpoint(Op op) {
  checkpoint_ = std::max(checkpoint_, op);
  release_entries(op);
  remove_unneeded_files();
}

void BatchFileWriter::release_entries(Op op) {
  is_checkpoint_requested_ = false;
  // A state transfer applies no entry.
  take_entry_file({.op = op});
  std::erase_if(applied_entries_, [&](const StoredEntry& stored) {
    if (stored.id.op > op) return false;
    applied_size_ -= stored.size;
    context_.referenced_size -= stored.size;
    return true;
  });
}

void BatchFileWriter::request_checkpoint() {
  is_checkpoint_requested_ = true;
  context_.listener.handle_checkpoint_needed(group_);
}

void BatchFileWriter::start_timer() {
  if (!std::exchange(is_timer_running_, true))
    timer_->start_timer(context_.options.batch_file_idle_timeout);
}

void BatchFileWriter::handle_timer() {
  is_timer_running_ = false;
  if (context_.is_stopped()) return;
  if (!std::exchange(has_recent_entry_, false) && has_open_file()) {
    deactivate_writer();
  }
  remove_unneeded_files();
  if (files_.empty()) return;
  start_timer();
  if (!files_.front().open_file) context_.listener.handle_checkpoint_needed(group_);
}

void BatchFileWriter::remove_unneeded_files() {
  if (context_.is_stopped() || is_retired_) return;
  std::erase_if(files_, [&](File& file) {
    if (file.open_file || file.last_sequence > context_.wal.get_durable_sequence()) return false;
    file.wal_end = std::min(file.wal_end, context_.wal.get_head());
    if (file.last_op > checkpoint_ && file.wal_end > context_.wal.get_tail()) return false;
    remove_file(file);
    return true;
  });
}

void BatchFileWriter::remove_files() {
  close_file();
  for (const File& file : std::exchange(files_, {})) remove_file(file);
}

void BatchFileWriter::remove_file(const File& file) {
  file.shared->is_sealed = true;
  const bool may_have_unadopted_blocks =
      file.may_truncate && file.shared->adopted_end != file.end_offset;
  queue_->submit_job(
      [path = replica_path_, group = group_, name = file.name,
       adopted_end = may_have_unadopted_blocks ? std::optional(file.shared->adopted_end)
                                               : std::nullopt](io::Disk& disk) {
        return remove_batch_file(disk, path, group, name, adopted_end);
      },
      [&context = context_](const Result<>& result) {
        // The next boot finds the file again.
        if (!result && result.error().code != ErrorCode::kNotFound)
          context.handle_file_error(result.error());
      });
}

void BatchFileWriter::drop_entries() {
  deactivate_writer();
  is_retired_ = true;
  pending_entries_.clear();
  release_entries(Op{UINT64_MAX});
}

}  // namespace vrlog::storage
