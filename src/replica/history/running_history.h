#pragma once

#include "replica/history/history_source.h"

namespace vrlog::replica {

class HostedReplica;

// The committed history of a running replica.
class RunningHistory final : public HistorySource {
 public:
  explicit RunningHistory(const HostedReplica& replica) : replica_(replica) {}

  Lineage get_disclosed_lineage() const override;
  Ancestry compare_lineage(const Lineage& other) const override;
  std::optional<vsr::OffsetRange> find_record_range() const override;
  void digest_records(vsr::OffsetRange range,
                      Function<void(Result<vsr::RecordDigest>)> on_done) const override;

 private:
  const HostedReplica& replica_;
};

}  // namespace vrlog::replica
