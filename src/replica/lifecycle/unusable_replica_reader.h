#pragma once

#include "replica/group_type.h"
#include "replica/history/surviving_log.h"
#include "replica/transfer/messages.h"
#include "storage/segment/range_salvage.h"

namespace vrlog::replica {

// The records of a partition's replica that cannot run, for salvage: its files, the batches in
// the checkpoint log, and the entries of its WAL. One thread at a time may use it.
class UnusableReplicaReader {
 public:
  UnusableReplicaReader(const GroupType& type, std::string segment_directory, GroupId group,
                        const SurvivingLog& log);

  // Answers SalvageRecords, as salvage_source.h describes. Blocks.
  Result<SalvageRecords::Reply> read_records(io::Disk& disk, Offset start);
  // Returns the end of the last record that read_records can return, or 0 without one. Blocks.
  Result<Offset> find_readable_end(io::Disk& disk);

 private:
  Result<vsr::OffsetRange> find_stored_range(io::Disk& disk);
  Result<Buffer> read_stored_batches(io::Disk& disk, Offset start);

  const GroupType& type_;
  std::string segment_directory_;
  GroupId group_;
  storage::SalvageReader reader_;
  format::DurableState state_;
  std::vector<std::pair<storage::OffsetInterval, Buffer>> runs_;
  std::vector<format::Entry> entries_;
  std::optional<vsr::OffsetRange> stored_range_;
  // Present with stored_range_.
  std::optional<storage::InventoryReader> inventory_reader_;
};

}  // namespace vrlog::replica
