#pragma once

#include "kafka/protocol/fetch.h"
#include "kafka_client.h"
#include "plan.h"

namespace vrlog::simulation {

inline constexpr int kMaxBatchRecordCount = 3;

// An idempotent producer with up to five requests in flight. It retries each batch forever.
class Producer final : public KafkaClient {
 public:
  Producer(ClientContext context, std::uint32_t index, const Plan& plan);

  // Queues a batch, unless the window is full.
  void append_batch();
  // Afterwards only append_batch and finish_appending queue a batch.
  void stop_timer() { append_timer_->cancel_timer(); }
  // Sends one last batch once the window has room.
  void finish_appending();
  bool is_finished() const { return is_finishing_ && !has_last_batch_pending_ && batches_.empty(); }

 private:
  struct Batch {
    std::int32_t base_sequence = 0;
    std::vector<std::string_view> values;
  };

  void handle_connected() override;
  void send_batches();

  const Plan& plan_;
  std::uint32_t index_;
  std::size_t window_size_;
  std::int64_t producer_id_ = -1;
  std::int16_t producer_epoch_ = -1;
  std::int32_t next_sequence_ = 0;
  // Unacknowledged. The first sent_count_ are in flight.
  std::deque<Batch> batches_;
  std::size_t sent_count_ = 0;
  std::uint32_t timer_expiry_count_ = 0;
  bool is_finishing_ = false;
  bool has_last_batch_pending_ = false;
  std::unique_ptr<io::Timer> append_timer_;
};

// Reads a partition from its start and then tails it.
class Consumer final : public KafkaClient {
 public:
  // Each new connection returns to the start with rewind_probability.
  Consumer(ClientContext context, bool has_retention, double rewind_probability);

  Offset get_next_offset() const { return next_offset_; }

 private:
  void handle_connected() override;
  void send_fetch();
  void handle_response(const protocol::FetchPartitionResponse& response);

  bool has_retention_;
  double rewind_probability_;
  Offset next_offset_;
};

}  // namespace vrlog::simulation
