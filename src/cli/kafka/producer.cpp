#include "cli/kafka/producer.h"

namespace vrlog::cli {

Result<> Producer::acquire_producer_id() {
  return client_.run_with_retries([&]() -> Result<> {
    identity_ = TRY(client_.call_any_broker(protocol::InitProducerIdRequest{}));
    return check_kafka_error(identity_.error, "producer ID");
  });
}

Result<> Producer::append_records(std::int32_t partition,
                                  std::span<const partition::Record> records,
                                  partition::Compression compression) {
  const Buffer batch = partition::build_batch(records, {.compression = compression,
                                                        .producer_id = identity_.producer_id,
                                                        .producer_epoch = identity_.producer_epoch,
                                                        .base_sequence = sequences_[partition]});
  sequences_[partition] = (sequences_[partition] + records.size()) & INT32_MAX;
  const protocol::ProduceRequest request{.topics = {{topic_, {{partition, batch}}}}};
  return client_.run_with_retries([&]() -> Result<> {
    const io::Address leader = TRY(client_.find_leader(topic_, partition));
    TRY(take_only_partition(TRY(client_.call_broker(leader, request))));
    return {};
  });
}

}  // namespace vrlog::cli
