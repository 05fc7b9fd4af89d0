#pragma once

#include "cli/kafka/client.h"
#include "kafka/protocol/produce.h"
#include "partition/record_batch.h"

namespace vrlog::cli {

// Records by partition index.
using PartitionRecords = std::map<std::int32_t, std::vector<partition::Record>>;

// An idempotent producer for one topic, so that a retry stores no record twice.
class Producer {
 public:
  Producer(KafkaClient& client, std::string topic) : client_(client), topic_(std::move(topic)) {}

  Result<> acquire_producer_id();
  std::int64_t get_producer_id() const { return identity_.producer_id; }

  // Appends one batch to each partition, and returns once all are acknowledged. After an error, the
  // next call uses the same sequences.
  Result<> append_records(const PartitionRecords& records, partition::Compression compression = {});

 private:
  KafkaClient& client_;
  std::string topic_;
  protocol::InitProducerIdResponse identity_;
  std::map<std::int32_t, std::int32_t> sequences_;
};

}  // namespace vrlog::cli
