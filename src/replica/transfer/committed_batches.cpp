#include "replica/transfer/committed_batches.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "storage/segment/range_salvage.h"

namespace vrlog::replica {
namespace {

using storage::BatchView;

// From stored.end on, a batch can be of an abandoned view.
bool needs_marker(BatchView batch, const SalvageRecords::Reply& reply) {
  return batch.is_transactional() && !batch.is_marker() &&
         batch.get_base_offset() >= reply.compacted_end &&
         batch.get_end_offset() <= reply.stored.end;
}

// Returns the base offsets of the readable batches of the range files, at least of those in range.
Result<std::set<Offset>> list_compacted_offsets(io::Disk& disk, const std::string& directory,
                                                GroupId group, storage::OffsetInterval range) {
  const storage::RecordInventory inventory = TRY(storage::scan_record_inventory(disk, directory));
  std::set<Offset> offsets;
  for (const format::RangeFile& file : inventory.stored_files) {
    storage::InventoryReader reader(
        directory, group,
        {.listed_files = {file}, .compacted_end = file.end, .segment_start = file.end});
    const Offset end = std::min(range.end, file.end);
    for (Offset position = std::max(range.start, file.start); position < end;) {
      const storage::SalvagedRange read = TRY(reader.read_range(disk, {position, end}));
      position = read.get_end();
      // Beside damage, the reader takes a segment.
      if (!read.is_listed) continue;
      for (Bytes rest = read.batches; const auto batch = storage::take_batch(rest);)
        offsets.insert(batch->get_base_offset());
    }
  }
  return offsets;
}

void clear_transactional_bit(MutableBytes batch) {
  namespace field = storage::batch_field;
  const auto attributes = static_cast<std::uint16_t>(BatchView(batch).get_attributes() &
                                                     ~unsigned{storage::kTransactionalBit});
  field::Attributes::store(batch.data(), attributes);
  field::Crc::store(batch.data(), compute_crc32c(batch.subspan(field::Crc::kEnd)));
}

}  // namespace

bool has_transactional_batch(const SalvageRecords::Reply& reply, Offset end) {
  for (Bytes rest = reply.batches; const auto batch = storage::take_batch(rest);) {
    if (batch->get_base_offset() < end && needs_marker(*batch, reply)) return true;
  }
  return false;
}

Result<> mark_committed_batches(io::Disk& disk, const std::string& directory, GroupId group,
                                SalvageRecords::Reply& reply) {
  if (!has_transactional_batch(reply, reply.stored.end)) return {};
  const std::set<Offset> offsets = TRY(list_compacted_offsets(
      disk, directory, group,
      {BatchView(reply.batches).get_base_offset(), storage::find_end_offset(reply.batches)}));
  BufferBuilder batches(reply.batches.size());
  for (Bytes rest = reply.batches; const auto batch = storage::take_batch(rest);) {
    batches.append(batch->get_bytes());
    const auto offset = offsets.lower_bound(batch->get_base_offset());
    if (needs_marker(*batch, reply) && offset != offsets.end() && *offset < batch->get_end_offset())
      clear_transactional_bit({batches.end() - batch->get_size(), batch->get_size()});
  }
  reply.batches = batches.finish();
  return {};
}

}  // namespace vrlog::replica
