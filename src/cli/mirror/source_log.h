#pragma once

#include "cli/kafka/client.h"
#include "cli/mirror/source_client.h"
#include "kafka/protocol/offsets.h"

namespace vrlog::cli {

using EpochMap = std::map<PartitionId, std::int32_t>;

// Reads what librdkafka 2.0 hides of the source's logs: their leader epochs and their batches. Its
// results are empty if the source refuses or lacks a request, or if only librdkafka can connect.
// Its errors are those of SourceClient.
class SourceLog {
 public:
  using EpochEnds = std::map<PartitionId, protocol::EpochEndOffset>;

  SourceLog() = default;
  // source supplies the first broker, because one of --from may be silent.
  SourceLog(const Properties& source_properties, SourceClient& source);

  // Returns the epoch of each partition's leader.
  Result<EpochMap> fetch_current_epochs(const std::vector<PartitionId>& ids);
  // For each of epochs, returns the highest epoch of the log up to that one, and its end.
  Result<EpochEnds> fetch_epoch_ends(const EpochMap& epochs);
  // Returns whether each offset of range is known to hold a record, an aborted record or a marker,
  // so that compaction has removed nothing.
  bool is_dense(const PartitionId& id, PartitionRange range);
  // If it is the same after two queries, the leaders that answered the second have not restarted
  // since the first, so their logs were not restored.
  std::uint64_t get_connection_count() const {
    return client_ ? client_->get_connection_count() : 0;
  }

 private:
  // Sends each of queries to its leader.
  template <typename Request, typename Response, typename Query>
  Result<std::map<PartitionId, Response>> query_leaders(
      const std::map<PartitionId, Query>& queries);

  SourceClient* source_ = nullptr;
  // Absent if the source cannot be asked.
  std::optional<KafkaCredentials> credentials_;
  std::optional<KafkaClient> client_;
  bool has_checked_support_ = false;
};

}  // namespace vrlog::cli
