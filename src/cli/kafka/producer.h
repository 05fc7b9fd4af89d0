#pragma once

#include "cli/kafka/client.h"
#include "kafka/protocol/produce.h"
#include "partition/record_batch.h"

namespace vrlog::cli {

// An idempotent producer for one topic, so that a retry stores no record twice.
class Producer {
 public:
  Producer(KafkaClient& client, std::string topic) : client_(client), topic_(std::move(topic)) {}

  Result<> acquire_producer_id();
  std::int64_t get_producer_id() const { return identity_.producer_id; }

  // Appends records as one batch, and returns once it is acknowledged.
  Result<> append_records(std::int32_t partition, std::span<const partition::Record> records,
                          partition::Compression compression = {});

 private:
  KafkaClient& client_;
  std::string topic_;
  protocol::InitProducerIdResponse identity_;
  std::map<std::int32_t, std::int32_t> sequences_;
};

}  // namespace vrlog::cli
