#pragma once

#include "replica/history/log_lineage.h"
#include "vsr/state_machine.h"

namespace vrlog::replica {

// One local history that a HistoryVerifier can compare with a peer's.
class HistorySource {
 public:
  virtual ~HistorySource() = default;

  // The lineage that the peer receives. The peer reports a fork if its own differs, so this one
  // covers only committed entries. Lineage{} tells the peer nothing.
  virtual Lineage get_disclosed_lineage() const { return {}; }
  virtual Ancestry compare_lineage(const Lineage& other) const = 0;

  // Returns the applied records that digest_records can read, or nullopt without a record store.
  virtual std::optional<vsr::OffsetRange> find_record_range() const { return std::nullopt; }
  // Reads range from the device. on_done may run inside the call.
  virtual void digest_records(vsr::OffsetRange range,
                              Function<void(Result<vsr::RecordDigest>)> on_done) const {
    on_done(make_error(ErrorCode::kNotFound, "offset={} is not stored", range.start));
  }
};

}  // namespace vrlog::replica
