// Verifying a running shard's WAL, which only a boot would otherwise read. Memory holds all of
// its content, so a repair needs no peer.
#include "base/log.h"
#include "base/probe.h"
#include "storage/aligned_buffer.h"
#include "storage/shard_store.h"

namespace vrlog::storage {
namespace {

// Returns the position of the last damaged sector of range, which must not wrap around the ring.
std::optional<WalPosition> find_damaged_sector(io::Disk& disk, const std::string& path,
                                               WalGeometry geometry, WalRange range) {
  const Result<std::unique_ptr<io::File>> file = open_direct_reader(disk, path);
  if (!file) return std::nullopt;
  const AlignedBuffer buffer(range.end - range.start);
  ReadErrors errors;
  if (!read_blocks(file->get(), path, range.start % geometry.size, buffer.get_bytes(), errors))
    return range.end - kSectorSize;
  for (WalPosition position = range.end; position > range.start;) {
    position -= kSectorSize;
    const std::optional<SectorHeader> header = parse_sector(
        buffer.get_bytes().subspan(position - range.start, kSectorSize), geometry.salt);
    if (!header || header->get_position() != position) return position;
  }
  return std::nullopt;
}

// Whether path has been deleted, or names another file than expected. Other errors prove neither.
bool is_file_replaced(io::Disk& disk, const std::string& path, io::FileIdentity expected) {
  const Result<std::unique_ptr<io::File>> file = open_direct_reader(disk, path);
  return file && (*file == nullptr || (*file)->get_identity().value_or(expected) != expected);
}

}  // namespace

// It also finds a WAL that was renamed, or deleted while the shard wrote nothing.
void ShardStore::verify_wal_identity() {
  const io::FileIdentity expected{context_.record.wal_inode, context_.record.wal_birth_time_ns};
  scrub_queue_->submit_job([path = get_wal_path(context_.path), expected](
                               io::Disk& disk) { return is_file_replaced(disk, path, expected); },
                           [this](bool is_replaced) {
                             if (is_replaced) handle_lost_wal();
                           });
}

// No boot reads what is written to a WAL that has lost its path, so its disk must fail. The purge
// first stores the applied entries in checkpoints, because the other members may have the same
// damage.
void ShardStore::handle_lost_wal() {
  if (std::exchange(is_wal_lost_, true) || context_.is_stopped()) return;
  reclaimer_.purge_wal([this] {
    context_.listener.handle_fatal_error(
        make_error(ErrorCode::kIo, "path={} was deleted or replaced while it was open",
                   get_wal_path(context_.path))
            .value());
  });
}

void ShardStore::scrub_wal(std::size_t max_size, Function<void(std::size_t)> on_done) {
  const WalGeometry geometry = context_.wal.get_geometry();
  if (scrub_range_.end == 0) {
    scrub_range_.end = context_.wal.get_durable_position();
    verify_wal_identity();
  }
  const WalPosition start = std::max(scrub_range_.start, context_.wal.get_tail());
  if (start >= scrub_range_.end || context_.is_closing) {
    return overflow_.scrub_next_file(
        [this, on_done = std::move(on_done)](std::size_t size) mutable {
          if (size == 0) scrub_range_ = {};
          on_done(size);
        });
  }
  const std::uint64_t size =
      std::min({std::max(max_size / io::kBlockSize, std::size_t{1}) * io::kBlockSize,
                scrub_range_.end - start, geometry.size - (start % geometry.size)});
  scrub_range_.start = start + size;
  scrub_queue_->submit_job(
      [path = get_wal_path(context_.path), geometry, start, size](io::Disk& disk) {
        return find_damaged_sector(disk, path, geometry, {.start = start, .end = start + size});
      },
      [this, size, on_done = std::move(on_done)](std::optional<WalPosition> position) mutable {
        // A sector behind the tail may have been reused during the read.
        if (position >= context_.wal.get_tail() && !context_.is_closing) repair_wal(*position);
        on_done(size);
      });
}

// No block that holds entries is rewritten in place, so the tail moves past the damage instead.
void ShardStore::repair_wal(WalPosition damaged_position) {
  hit_probe<"storage.wal_damage_scrubbed">();
  ++context_.statistics.damaged_file_count;
  log_warning("event=file_damaged path={:?} wal_position={}", get_wal_path(context_.path),
              damaged_position);
  scrub_range_.start = context_.wal.get_head();
  if (!reclaimer_.is_keeping_unreadable_block()) reclaimer_.purge_wal([] {});
}

}  // namespace vrlog::storage
