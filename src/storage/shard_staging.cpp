// The part of resharding.h that writes the new shards.

#include "base/probe.h"
#include "storage/aligned_buffer.h"
#include "storage/commit_hints.h"
#include "storage/files.h"
#include "storage/resharding.h"
#include "storage/shard_recovery.h"
#include "storage/sharding.h"

namespace vrlog::storage {
namespace {

// The most that WalWriter puts into one write of the smallest ring. The next write repeats them,
// and must still have room for the largest entry.
constexpr std::size_t kMaxHeadCount = 16;
constexpr std::size_t kMaxLogFileSize = 8 << 20;

// Appends entries to the empty WAL of a started shard.
class WalFiller {
 public:
  explicit WalFiller(ShardImage& image)
      : image_(image), geometry_{.size = image.record.wal.size, .salt = image.record.wal.salt} {}

  Result<> add_entry(const format::Entry& entry) {
    const std::size_t summary_size = format::kEnvelopeSize +
                                     format::get_encoded_size(summary_, image_.format_level) +
                                     format::get_encoded_size(WalHead{}, image_.format_level);
    std::vector<WalHead>& heads = summary_.current.heads;
    const std::size_t size = get_write_size(summary_size + frames_.size() + entry.frame.size());
    if (heads.size() == kMaxHeadCount || (!heads.empty() && size > geometry_.get_window_size()))
      TRY(write_entries());
    auto head = std::ranges::find_if(heads, [&](const WalHead& other) {
      return other.group == entry.group && other.entry.prepared_in == entry.prepared_in;
    });
    if (head == heads.end()) head = heads.insert(head, {.group = entry.group});
    head->entry = std::max(head->entry, {entry.prepared_in, entry.get_id()});
    ++head->entry_count;
    frames_.append(entry.frame);
    return {};
  }

  // The last write has no entries, and repeats the heads of its predecessor.
  Result<> finish_entries() {
    if (frames_.empty()) return {};
    TRY(write_entries());
    return write_entries();
  }

 private:
  Result<> write_entries() {
    WalRecord& wal = image_.record.wal;
    summary_.durable_position = summary_.current.position = wal.durable_position;
    summary_.record_sequence = image_.table->get_sequence();
    const Buffer summary_frame = format::encode_frame(summary_, image_.format_level);
    const std::size_t size = get_write_size(summary_frame.size() + frames_.size());
    if (wal.durable_position + size > wal.tail + geometry_.get_capacity()) {
      hit_probe<"storage.staged_wal_full">();
      return make_error(ErrorCode::kFailedPrecondition,
                        "the entries above the checkpoints exceed wal_size={}; run `vrlog node "
                        "upgrade`, which takes checkpoints first",
                        wal.size);
    }
    const AlignedBuffer buffer(size);
    SectorEncoder encoder(buffer.get_bytes());
    encoder.append_payload(summary_frame);
    encoder.append_payload(frames_);
    encoder.finish_write(wal.durable_position, !frames_.empty(), wal.salt);
    TRY(image_.wal_file->write_at(wal.durable_position % wal.size, buffer.get_bytes()));
    wal.durable_position += size;
    summary_.previous = std::exchange(summary_.current, {});
    frames_.truncate(0);
    return {};
  }

  ShardImage& image_;
  WalGeometry geometry_;
  WalSummary summary_;
  BufferBuilder frames_;
};

// Builds one new shard from the replicas that all old shards have for it.
class ShardStager {
 public:
  ShardStager(io::EventLoop& loop, const DataDirectory& source, const DataDirectory& staging,
              std::uint32_t shard_index)
      : loop_(loop),
        source_(source),
        shard_index_(shard_index),
        shard_(make_empty_shard(staging, shard_index)),
        image_(*shard_.image) {}

  Result<> write_files() {
    image_.record.restore_count = source_.node.restore_count;
    WalPosition position = 0;
    for (const RecoveredShard& source : source_.shards) {
      copy_records(*source.image);
      position = std::max(position, source.wal_position);
    }
    TRY(start_shard(loop_, shard_));
    TRY(copy_entries());
    TRY(copy_checkpoint_logs());
    TRY(copy_commit_hints());
    // Peers take a lower position than they have heard from this shard index for a rollback.
    image_.record.wal.discarded_size = position;
    return write_shard_record(image_, WalPhase::kClosed);
  }

 private:
  bool is_selected(GroupId group) const {
    return get_shard_index(group, image_.shard_count) == shard_index_;
  }

  void copy_records(const ShardImage& source) {
    // The witness of this shard index takes a lower sequence for a rollback.
    image_.table->raise_sequence(source.table->get_sequence());
    for (const auto& [group, replica] : source.replicas) {
      if (!is_selected(group)) continue;
      image_.replicas[group] = {
          .record = replica.record, .is_changed = true, .has_directories = true};
    }
  }

  Result<> copy_entries() {
    WalFiller filler(image_);
    for (const RecoveredShard& source : source_.shards) {
      for (const RecoveredReplica& replica : source.replicas) {
        if (!is_selected(replica.group)) continue;
        for (const format::Entry& entry : replica.entries) TRY(filler.add_entry(entry));
      }
    }
    return filler.finish_entries();
  }

  Result<> copy_checkpoint_logs() {
    for (const RecoveredShard& source : source_.shards) {
      for (const auto& [number, file] : source.image->log_files)
        TRY(copy_log_file(get_log_file_path(source.image->path, number), *file));
    }
    return log_frames_.empty() ? Result<>() : write_log_file();
  }

  // Copies the frames that a checkpoint names or that a damaged replica retains.
  Result<> copy_log_file(const std::string& path, const LogFile& file) {
    Buffer bytes;
    for (const std::weak_ptr<LogPart>& weak_part : file.parts) {
      const SharedPart part = weak_part.lock();
      if (!part || !is_selected(part->group)) continue;
      if (bytes.empty()) bytes = TRY(read_log_file(loop_.get_disk(), path));
      if (part->position + part->frame_size > bytes.size() ||
          !format::parse_frame(bytes.slice(part->position, part->frame_size), {})) {
        return make_error(ErrorCode::kIo, "file={} has changed at position={} since it was read",
                          path, part->position);
      }
      log_frames_.append(bytes.slice(part->position, part->frame_size));
      if (log_frames_.size() >= kMaxLogFileSize) TRY(write_log_file());
    }
    return {};
  }

  Result<> write_log_file() {
    TRY(append_to_log_file(loop_.get_disk(), image_.path, ++log_file_count_, 0, log_frames_));
    log_frames_.truncate(0);
    return {};
  }

  Result<> copy_commit_hints() {
    CommitHints hints(loop_, image_.path, {});
    for (const RecoveredShard& source : source_.shards) {
      const CommitHints source_hints(loop_, source.image->path, source.image->commit_hints);
      for (const auto& [group, replica] : source.image->replicas) {
        if (is_selected(group))
          hints.set_hint(image_.replicas.at(group).slot, source_hints.get_hint(replica.slot));
      }
    }
    return hints.write_hints(loop_.get_disk());
  }

  io::EventLoop& loop_;
  const DataDirectory& source_;
  std::uint32_t shard_index_;
  RecoveredShard shard_;
  ShardImage& image_;
  BufferBuilder log_frames_;
  std::uint64_t log_file_count_ = 0;
};

}  // namespace

Result<> stage_shards(io::EventLoop& loop, const DataDirectory& directory,
                      std::uint32_t shard_count) {
  io::Disk& disk = loop.get_disk();
  DataDirectory staging{.options = directory.options, .node = directory.node};
  staging.options.path = get_staging_path(directory);
  staging.options.volatile_memory = nullptr;
  staging.options.storage.wal_size = directory.shards.front().image->record.wal.size;
  staging.node.shard_count = shard_count;
  TRY(disk.create_directory(staging.options.path));
  for (std::uint32_t index = 0; index < shard_count; ++index)
    TRY(ShardStager(loop, directory, staging, index).write_files());
  for (std::uint32_t index = 0; index < directory.node.shard_count; ++index) {
    TRY(disk.open_file(get_superseded_marker_path(directory, index),
                       {.is_writable = true, .should_create = true}));
    TRY(disk.sync_directory(get_shard_path(directory.options.path, index)));
  }
  TRY(disk.sync_directory(staging.options.path));
  return disk.sync_directory(directory.options.path);
}

}  // namespace vrlog::storage
