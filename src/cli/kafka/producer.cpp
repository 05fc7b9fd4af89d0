#include "cli/kafka/producer.h"

#include "partition/producer_table.h"

namespace vrlog::cli {

Result<> Producer::acquire_producer_id() {
  return client_.run_with_retries([&]() -> Result<> {
    identity_ = TRY(client_.call_any_broker(protocol::InitProducerIdRequest{}));
    return check_kafka_error(identity_.error, "producer ID");
  });
}

Result<> Producer::append_records(const PartitionRecords& records,
                                  partition::Compression compression) {
  std::vector<protocol::ProducePartition> batches;
  for (const auto& [index, batch_records] : records) {
    const Buffer batch =
        partition::build_batch(batch_records, {.compression = compression,
                                               .producer_id = identity_.producer_id,
                                               .producer_epoch = identity_.producer_epoch,
                                               .base_sequence = sequences_[index]});
    batches.push_back({index, batch});
  }
  TRY(client_.run_with_retries([&] {
    return client_.call_leaders<protocol::ProduceRequest>(topic_, batches, [](const auto&) {});
  }));
  for (const auto& [index, batch_records] : records)
    sequences_[index] = partition::advance_sequence(sequences_[index], std::ssize(batch_records));
  return {};
}

}  // namespace vrlog::cli
