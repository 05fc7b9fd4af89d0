#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/function.h"
#include "base/result.h"
#include "format/range_file.h"

namespace vrlog::vsr {

// The range files that a peer's applied state names.
struct CommittedRanges {
  // By increasing offset.
  std::vector<format::RangeFile> files;
  // The peer's segments start here or later, and it has applied at least this revision.
  Offset end;
  std::uint64_t revision = 0;
};

// The files that hold a replica's compacted records, which precede those of its RecordStore. The
// host copies them between replicas. No callback runs inside the call that takes it.
//
// A file or segment is deleted only if its offsets have expired, or their committed replacement is
// intact in the same directory.
class RangeStore {
 public:
  using Callback = Function<void(Result<>)>;

  virtual ~RangeStore() = default;

  // Returns the files that the applied state names, by increasing offset.
  virtual std::vector<format::RangeFile> list_files() const = 0;
  // Returns the offset below which the applied state is compacted, and its revision.
  virtual std::pair<Offset, std::uint64_t> get_end_and_revision() const = 0;
  // Returns those of them that are absent or damaged.
  virtual std::vector<format::RangeFile> list_missing_files() const = 0;
  // Whether file is durable, and no read has found damage in it.
  virtual bool has_file(const format::RangeFile& file) const = 0;
  // Whether the applied state has replaced or expired file.
  virtual bool is_obsolete(const format::RangeFile& file) const = 0;
  // Whether the directory has no range file, not even a part of one.
  virtual bool is_empty() const = 0;
  // Returns the complete files in the directory, whether or not the applied state names them.
  virtual std::vector<format::RangeFile> list_stored_files() const = 0;
  // Returns the offset from which the replaced segments stay, because a file is absent or damaged,
  // or a state transfer is unfinished.
  virtual std::optional<Offset> find_kept_segment_start() const = 0;
  // Fails if an offered file would take space that the replica cannot free by storing it.
  virtual Result<> check_offer(const format::RangeFile& file) const = 0;

  // Deletes the files that ranges has replaced or expired, as soon as the rule above allows it.
  // Those of the applied state stay until it reaches that revision, unless the disk lacks space.
  // Returns false, and ignores ranges, if the applied state is newer.
  virtual bool adopt_donor_ranges(CommittedRanges ranges) = 0;
  // Makes the segments durable, before a state transfer continues behind their end.
  virtual void sync_replaced_records(Task on_synced) = 0;

  // Reads whole blocks from position: at least one, and then up to max_size bytes or up to damage
  // that their parity does not correct.
  virtual void export_blocks(const format::RangeFile& file, std::uint64_t position,
                             std::size_t max_size, Function<void(Result<Buffer>)> on_done) = 0;
  // Reads the bytes from position as they are, for combine_blocks.
  virtual void export_damaged_bytes(const format::RangeFile& file, std::uint64_t position,
                                    Function<void(Result<Buffer>)> on_done) = 0;
  // Restores one block from the replicas' damaged bytes of it.
  virtual void combine_blocks(std::vector<Buffer> copies,
                              Function<void(Result<Buffer>)> on_done) = 0;
  // Whether the applied state names file, and the replica has kept records that it has replaced.
  virtual bool can_rebuild_file(const format::RangeFile& file) const = 0;
  // Writes such a file again from those records. Fails unless the result has its checksum.
  virtual void rebuild_file(const format::RangeFile& file, Callback on_done) = 0;
  // Stores the result of export_blocks, in order of position. With the last blocks it verifies the
  // whole file and makes it durable.
  virtual void import_blocks(const format::RangeFile& file, std::uint64_t position, Buffer blocks,
                             Callback on_done) = 0;
  // Reads file from the device, and compares it with its checksum.
  virtual void verify_file(const format::RangeFile& file, Callback on_done) = 0;
};

}  // namespace vrlog::vsr
