#pragma once

#include <deque>
#include <map>
#include <vector>

#include "environment/world.h"
#include "kafka/protocol/produce.h"

namespace vrlog::bench {

enum class BrokerBug : std::uint8_t { kNone, kLoss, kDuplicate, kReordering, kGap, kChangedBytes };

// A partition whose appends are replicated instantly, with Kafka's rules for idempotence.
struct FakePartition {
  struct ProducerWindow {
    std::int32_t next_sequence = 0;
    // The offsets of the last five batches, by sequence.
    std::map<std::int32_t, std::int64_t> offsets;
  };

  void append_batch(const Buffer& batch, kafka::protocol::ProducePartitionResponse& result);
  void store_batch(Bytes batch);

  kafka::protocol::LeaderHint leader;
  // Affects the next batch only.
  BrokerBug bug = BrokerBug::kNone;
  Buffer delayed_batch;
  std::map<std::int64_t, Buffer> batches;
  std::int64_t start_offset = 0;
  std::int64_t end_offset = 0;
  std::map<std::int64_t, ProducerWindow> producers;
};

// Three brokers, "0:9092" to "2:9092", that serve one topic in a simulated world.
struct FakeCluster {
  static constexpr std::int32_t kBrokerCount = 3;
  static constexpr std::uint16_t kPort = 9092;

  FakeCluster(environment::World& world, std::int32_t partition_count);

  void start_broker(std::int32_t broker);
  // Passes the partitions that broker leads to the next broker.
  void move_leaders(std::int32_t broker);

  std::vector<environment::Machine*> machines;
  std::vector<FakePartition> partitions;
};

}  // namespace vrlog::bench
