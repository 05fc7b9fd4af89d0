#include "workload.h"

#include "kafka/protocol/produce.h"
#include "partition/record_batch.h"

namespace vrlog::simulation {

Producer::Producer(ClientContext context, std::uint32_t index, const Plan& plan)
    : KafkaClient(std::move(context)),
      plan_(plan),
      index_(index),
      window_size_(choose_value(context_.random, {1, 5, 5})),
      append_timer_(context_.loop.create_timer([this, &plan] {
        const Duration append_interval =
            ++timer_expiry_count_ < plan.fast_batch_count ? plan.append_interval : 500ms;
        append_batch();
        const Duration max_delay = context_.random.generate_bool(0.4) ? 1ms : 2 * append_interval;
        append_timer_->start_timer(context_.random.generate_duration({}, max_delay));
      })) {
  append_timer_->start_timer({});
}

void Producer::append_batch() {
  if (batches_.size() == window_size_) return;
  has_last_batch_pending_ = false;
  environment::Random& random = context_.random;
  Batch& batch = batches_.emplace_back(Batch{.base_sequence = next_sequence_});
  for (std::uint64_t count = random.generate_between(1, kMaxBatchRecordCount); count > 0;
       --count, ++next_sequence_) {
    std::string padding(random.generate_below(random.generate_bool(0.2) ? 800 : 40), '.');
    if (plan_.random_padding_size > 0) {
      padding.resize(random.generate_below(plan_.random_padding_size));
      std::ranges::generate(padding, [&] { return static_cast<char>(random.generate_below(256)); });
    }
    batch.values.push_back(context_.history.create_record(index_, padding));
  }
  send_batches();
}

void Producer::finish_appending() {
  stop_timer();
  is_finishing_ = has_last_batch_pending_ = true;
  append_batch();
}

void Producer::handle_connected() {
  sent_count_ = 0;
  if (producer_id_ >= 0) {
    send_batches();
    return;
  }
  send_request(protocol::InitProducerIdRequest{},
               [this](const protocol::InitProducerIdResponse& response) {
                 if (!accept_result("InitProducerId", response.error)) return;
                 producer_id_ = response.producer_id;
                 producer_epoch_ = response.producer_epoch;
                 send_batches();
               });
}

void Producer::send_batches() {
  for (; is_connected() && producer_id_ >= 0 && sent_count_ < batches_.size(); ++sent_count_) {
    const Batch& batch = batches_[sent_count_];
    std::vector<partition::Record> records;
    records.reserve(batch.values.size());
    for (const std::string_view value : batch.values) records.push_back({.value = value});
    protocol::ProduceRequest request;
    request.topics.push_back({.name = std::string(kTopicName)});
    request.topics[0].partitions.push_back(
        {get_partition(), partition::build_batch(records, {.producer_id = producer_id_,
                                                           .producer_epoch = producer_epoch_,
                                                           .base_sequence = batch.base_sequence})});
    send_request(request, [this](const protocol::ProduceResponse& response) {
      const protocol::ProducePartitionResponse& result = response.topics.at(0).partitions.at(0);
      if (!accept_result("Produce", result.error)) return;
      Offset offset{result.base_offset};
      for (const std::string_view value : batches_.front().values) {
        context_.history.observe_record(value, std::exchange(offset, offset + 1));
      }
      batches_.pop_front();
      --sent_count_;
      if (has_last_batch_pending_) append_batch();
    });
  }
}

Consumer::Consumer(ClientContext context, bool has_retention, double rewind_probability)
    : KafkaClient(std::move(context)),
      has_retention_(has_retention),
      rewind_probability_(rewind_probability) {}

void Consumer::handle_connected() {
  if (context_.random.generate_bool(rewind_probability_)) next_offset_ = {};
  send_fetch();
}

void Consumer::send_fetch() {
  protocol::FetchRequest request;
  request.max_wait_ms = 500;
  request.topics.push_back({.name = std::string(kTopicName)});
  request.topics[0].partitions.push_back(
      {.index = get_partition(),
       .fetch_offset = next_offset_.value,
       .max_bytes = choose_value(context_.random, {1, 4 << 10, 1 << 20})});
  send_request(request, [this](const protocol::FetchResponse& response) {
    if (accept_result("Fetch", response.error))
      handle_response(response.topics.at(0).partitions.at(0));
  });
}

void Consumer::handle_response(const protocol::FetchPartitionResponse& response) {
  if (response.error == protocol::kOffsetOutOfRange && has_retention_ &&
      response.log_start_offset > next_offset_.value) {
    next_offset_ = Offset{response.log_start_offset};
  } else if (!accept_result("Fetch", response.error)) {
    return;
  }
  const Result<> result =
      partition::for_each_record(response.records, [&](const partition::Record& record) {
        CHECK(record.offset == next_offset_ && record.offset.value < response.high_watermark,
              "promise 2: partition={} returned offset={}, expected {} below high_watermark={}",
              get_partition(), record.offset, next_offset_, response.high_watermark);
        context_.history.observe_record(record.value.value_or(""), record.offset);
        ++next_offset_;
      });
  CHECK(result, "promise 1: partition={}: {}", get_partition(), result.error().message);
  send_fetch();
}

}  // namespace vrlog::simulation
