#include "bench/drivers/drivers.h"
#include "bench/drivers/kafka/clients.h"
#include "kafka/protocol/offsets.h"

namespace vrlog::bench {
namespace {

class KafkaDriver final : public Driver {
 public:
  KafkaDriver(Recorder& recorder, const RunOptions& options)
      : options_(options),
        cluster_(recorder, options.client),
        timer_(recorder.get_loop().create_timer([this] { continue_listing(); })) {}

  void list_offsets(OffsetsCallback on_done) override {
    on_offsets_ = std::move(on_done);
    offsets_.clear();
    continue_listing();
  }

  std::unique_ptr<Producer> create_producer(ProducerContext context) override {
    return create_kafka_producer(cluster_, options_.producers, std::move(context));
  }

  std::unique_ptr<Consumer> create_consumer(ReadTracker& tracker) override {
    return create_kafka_consumer(cluster_, tracker);
  }

 private:
  void continue_listing() {
    if (pending_count_ == 0) {
      offsets_.resize(cluster_.get_partition_count(), {kUnknownOffset, kUnknownOffset});
      if (offsets_.empty()) {
        cluster_.request_metadata();
      } else if (!request_missing_offsets(&OffsetRange::end, protocol::kLatestTimestamp) &&
                 !request_missing_offsets(&OffsetRange::start, protocol::kEarliestTimestamp)) {
        return on_offsets_(offsets_);
      }
    }
    timer_->start_timer(20ms);
  }

  // Returns whether any partition lacks the bound.
  bool request_missing_offsets(std::int64_t OffsetRange::* bound, std::int64_t timestamp) {
    std::vector<std::uint32_t> partitions;
    for (std::uint32_t partition = 0; partition < offsets_.size(); ++partition) {
      if (offsets_[partition].*bound == kUnknownOffset) partitions.push_back(partition);
    }
    pending_count_ += partitions.size();
    cluster_.find_offsets(partitions, timestamp, [this, bound](auto partition, auto offset) {
      --pending_count_;
      offsets_[partition].*bound = offset.value_or(kUnknownOffset);
    });
    return !partitions.empty();
  }

  const RunOptions& options_;
  Cluster cluster_;
  OffsetsCallback on_offsets_;
  std::vector<OffsetRange> offsets_;
  std::size_t pending_count_ = 0;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace

std::unique_ptr<Driver> create_kafka_driver(Recorder& recorder, const RunOptions& options) {
  return std::make_unique<KafkaDriver>(recorder, options);
}

}  // namespace vrlog::bench
