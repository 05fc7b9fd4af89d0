#pragma once

#include "format/entry.h"
#include "format/features.h"
#include "storage/read_errors.h"

// How the WAL refers to a BatchFile. The functions that take a Disk block.
namespace vrlog::storage {

// Names a batch file in the directory of its replica.
struct BatchFileName {
  Offset base_offset;
  // Random, because another view can start a file at the same offset.
  std::uint64_t id = 0;

  auto operator<=>(const BatchFileName&) const = default;

  std::string get_path(const std::string& replica_path) const;

  static void visit_fields(auto& self, auto& field) {
    field("base_offset", self.base_offset);
    field("id", self.id);
  }
};

std::optional<BatchFileName> parse_batch_file_name(const std::string& name);

// Takes the place of an entry in a WAL write, which starts only once the blocks are durable. Blocks
// that do not restore the entry are therefore damaged, and never torn.
struct WalReference {
  static constexpr format::FrameType kFrameType{0x0208};
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kBatchFiles);

  GroupId group;
  format::EpochView prepared_in;
  format::EntryId id;
  BatchFileName file;
  // The bytes of the file that hold the entry's batches. Both are multiples of io::kBlockSize.
  std::uint64_t position = 0;
  std::uint32_t size = 0;
  // The bytes of the entry's frame before and after its batches.
  Buffer prefix;
  Buffer suffix;

  static void visit_fields(auto& self, auto& field) {
    field("group", self.group);
    field("prepared_in", self.prepared_in);
    field("id", self.id);
    field("file", self.file);
    field("position", self.position);
    field("size", self.size);
    field("prefix", self.prefix);
    field("suffix", self.suffix);
  }
};

// Returns the entry of reference, unless blocks have damage that their parity cannot correct.
std::optional<format::Entry> restore_entry(const WalReference& reference, Bytes blocks);

// The same from the device. A missing file and a block that it adds to errors count as damage.
Result<std::optional<format::Entry>> read_referenced_entry(io::Disk& disk,
                                                           const std::string& replica_path,
                                                           const WalReference& reference,
                                                           ReadErrors& errors);

// Removes a batch file that no boot needs. Unless adopted_end is absent, its segment first loses
// the blocks from that offset on that belong to no segment.
Result<> remove_batch_file(io::Disk& disk, const std::string& replica_path, GroupId group,
                           BatchFileName name, std::optional<Offset> adopted_end);

// A batch file that boot has found.
struct RecoveredBatchFile {
  // The highest op above the checkpoint that refers to it, or 0.
  Op last_op;
  // Of the entries that do so.
  std::size_t size = 0;
  // Where the checkpoint's segments end. Absent if the replica may need the later blocks.
  std::optional<Offset> adopted_end;
};

}  // namespace vrlog::storage
