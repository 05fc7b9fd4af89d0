#include "replica/history/running_history.h"

#include "replica/history/record_checksum.h"
#include "replica/host/hosted_replica.h"

namespace vrlog::replica {

Lineage RunningHistory::get_disclosed_lineage() const { return replica_.get_lineage(); }

Ancestry RunningHistory::compare_lineage(const Lineage& other) const {
  return compare_lineages(replica_.get_lineage(), other);
}

std::optional<vsr::OffsetRange> RunningHistory::find_record_range() const {
  const vsr::RecordStore* records = replica_.get_machine().get_record_store();
  if (records == nullptr) return std::nullopt;
  return vsr::OffsetRange{records->get_stored_range().start,
                          replica_.get_protocol().get_applied_end_offset()};
}

void RunningHistory::digest_records(vsr::OffsetRange range,
                                    Function<void(Result<vsr::RecordDigest>)> on_done) const {
  checksum_records(
      *replica_.get_machine().get_record_store(), {.range = range, .max_size = UINT64_MAX},
      [range, on_done = std::move(on_done)](const Result<ChecksumRecords::Reply>& reply) mutable {
        on_done(reply.map(std::bind_front(&make_digest, range.start)));
      });
}

}  // namespace vrlog::replica
