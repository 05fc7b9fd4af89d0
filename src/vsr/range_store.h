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

// The files that hold a replica's compacted records, which precede those of its RecordStore. The
// host copies them between replicas. No callback runs inside the call that takes it.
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

  // Reads whole blocks from position: at least one, and then up to max_size bytes or up to damage
  // that their parity does not correct.
  virtual void export_blocks(const format::RangeFile& file, std::uint64_t position,
                             std::size_t max_size, Function<void(Result<Buffer>)> on_done) = 0;
  // Stores the result of export_blocks, in order of position. With the last blocks it verifies the
  // whole file and makes it durable.
  virtual void import_blocks(const format::RangeFile& file, std::uint64_t position, Buffer blocks,
                             Callback on_done) = 0;
  // Reads file from the device, and compares it with its checksum.
  virtual void verify_file(const format::RangeFile& file, Callback on_done) = 0;
};

}  // namespace vrlog::vsr
