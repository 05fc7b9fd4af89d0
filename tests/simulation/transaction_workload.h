#pragma once

#include "kafka/protocol/fetch.h"
#include "kafka/protocol/transactions.h"
#include "plan.h"
#include "sequential_client.h"
#include "transaction_history.h"

namespace vrlog::simulation {

// Writes records and one offset in transactions, which it commits, aborts or leaves open. Like
// librdkafka, it keeps its epoch and reuses the sequence after it has given up a batch.
class TransactionalProducer final : public SequentialClient {
 public:
  TransactionalProducer(ClientContext context, TransactionHistory& history, std::uint32_t index,
                        const Plan& plan);

  bool has_committed() const { return commit_count_ > 0; }
  // Commits one more transaction, and may then leave another one to its timeout.
  void finish_transactions();
  bool is_finished() const { return is_finished_; }

 private:
  // Aborts the open transaction, if any.
  void initialize_producer();
  void begin_transaction();
  void run_next_step();
  void write_record(std::int32_t partition);
  void commit_offset();
  void end_transaction(bool is_commit);
  void finish_transaction(bool is_committed);
  void check_offset();
  // Returns true for kNoError. Otherwise the transaction has failed, and the producer initializes.
  bool accept_result(protocol::KafkaError error);

  TransactionHistory& history_;
  const Plan& plan_;
  const std::int32_t timeout_ms_;
  protocol::TransactionRequest identity_;
  std::map<std::int32_t, std::int32_t> sequences_;
  std::optional<std::size_t> transaction_;
  std::vector<std::int32_t> unwritten_partitions_;
  bool has_offset_ = false;
  std::int64_t committed_offset_ = -1;
  std::uint32_t transaction_count_ = 0;
  std::uint32_t commit_count_ = 0;
  // The commit_count_ at which it stops.
  std::optional<std::uint32_t> final_commit_count_;
  bool is_finished_ = false;
};

// Reads one partition with read_committed, and filters as Kafka's Java consumer does.
class CommittedConsumer final : public SequentialClient {
 public:
  CommittedConsumer(ClientContext context, TransactionHistory& history, std::int32_t partition);

  // Whether it has read up to the high watermark, and so no transaction with records is open.
  bool is_at_end() const { return is_at_end_; }
  const TransactionHistory::Observations& get_observations() const { return observations_; }

 private:
  void send_fetch();
  void read_batches(const protocol::FetchPartitionResponse& response);

  TransactionHistory& history_;
  const std::int32_t partition_;
  Offset next_offset_;
  bool is_at_end_ = false;
  TransactionHistory::Observations observations_;
};

// The transactional clients of a simulation.
class TransactionWorkload {
 public:
  // Returns once a transaction is committed, whose records keep the format from being reverted.
  TransactionWorkload(environment::World& world, const Plan& plan, ClientContext context);

  // Checks that transactions complete, that the last stable offsets reach the end, and that every
  // committed record is readable.
  void check_recovery();

 private:
  environment::World& world_;
  const ClientContext context_;
  TransactionHistory history_;
  std::deque<TransactionalProducer> producers_;
  std::deque<CommittedConsumer> consumers_;
};

}  // namespace vrlog::simulation
