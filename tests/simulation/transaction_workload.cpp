#include "transaction_workload.h"

#include <set>

#include "cluster.h"
#include "kafka/protocol/produce.h"
#include "partition/record_batch.h"

namespace vrlog::simulation {
namespace {

using namespace protocol;

constexpr double kDelayProbability = 0.07;
constexpr std::uint32_t kFastTransactionCount = 25;

constexpr auto get_response_error = [](const auto& response) { return response.error; };
constexpr auto get_partition_error = [](const auto& response) {
  if constexpr (requires { response.error; }) {
    if (response.error != kNoError) return response.error;
  }
  return response.topics.at(0).partitions.at(0).error;
};

}  // namespace

TransactionalProducer::TransactionalProducer(ClientContext context, TransactionHistory& history,
                                             std::uint32_t index, const Plan& plan)
    : SequentialClient(std::move(context), kDelayProbability),
      history_(history),
      plan_(plan),
      timeout_ms_(choose_value(context_.random, {1000, 10'000})),
      identity_{.transactional_id = fmt::format("producer-{}", index)} {
  initialize_producer();
}

void TransactionalProducer::finish_transactions() {
  final_commit_count_ = commit_count_ + 1;
  if (std::exchange(is_finished_, false)) initialize_producer();
}

void TransactionalProducer::initialize_producer() {
  if (transaction_) history_.record_outcome(*std::exchange(transaction_, std::nullopt), false);
  call_broker(InitProducerIdRequest{identity_.transactional_id, timeout_ms_}, get_response_error,
              [this](KafkaError error, const InitProducerIdResponse& response) {
                CHECK(error == kNoError, "InitProducerId returned {}", get_error_name(error));
                identity_.producer_id = response.producer_id;
                identity_.producer_epoch = response.producer_epoch;
                sequences_.clear();
                check_offset();
              });
}

bool TransactionalProducer::accept_result(KafkaError error) {
  if (error == kNoError) return true;
  CHECK(error == kProducerFenced || error == kInvalidProducerEpoch ||
            error == kInvalidTransactionState,
        "a transactional request returned {}", get_error_name(error));
  initialize_producer();
  return false;
}

void TransactionalProducer::begin_transaction() {
  environment::Random& random = context_.random;
  if (commit_count_ == final_commit_count_ && random.generate_bool(0.7)) {
    is_finished_ = true;
    return;
  }
  transaction_ = history_.begin_transaction();
  ++transaction_count_;
  has_offset_ = false;
  unwritten_partitions_ =
      choose_value<std::vector<std::int32_t>>(random, {{0}, {1}, {0, 1}, {1, 0}});
  run_next_step();
}

void TransactionalProducer::run_next_step() {
  environment::Random& random = context_.random;
  if (!unwritten_partitions_.empty()) {
    const std::int32_t partition = unwritten_partitions_.back();
    unwritten_partitions_.pop_back();
    return call_broker(
        AddPartitionsToTxnRequest{identity_, {{std::string(kLedgerTopicName), {partition}}}},
        get_partition_error, [this, partition](KafkaError error, const auto& /*response*/) {
          if (accept_result(error)) write_record(partition);
        });
  }
  if (!has_offset_ && random.generate_bool()) {
    return call_broker(AddOffsetsToTxnRequest{identity_, identity_.transactional_id},
                       get_response_error, [this](KafkaError error, const auto& /*response*/) {
                         if (accept_result(error)) commit_offset();
                       });
  }
  if (commit_count_ == final_commit_count_) {
    is_finished_ = true;
  } else if (random.generate_bool(0.05)) {
    initialize_producer();
  } else {
    // The end can coincide with the timeout.
    const Duration delay = timeout_ms_ == 1000 && random.generate_bool(0.05) ? 1100ms : 0ms;
    run_after(delay, [this] { end_transaction(context_.random.generate_bool(0.7)); });
  }
}

void TransactionalProducer::write_record(std::int32_t partition) {
  history_.record_write(*transaction_, partition);
  const std::string value = std::to_string(*transaction_);
  const partition::Record record{.value = value};
  const Buffer batch =
      partition::build_batch({&record, 1}, {.producer_id = identity_.producer_id,
                                            .producer_epoch = identity_.producer_epoch,
                                            .base_sequence = sequences_[partition],
                                            .attributes = storage::kTransactionalBit});
  call_broker(
      ProduceRequest{.transactional_id = identity_.transactional_id,
                     .topics = {{std::string(kLedgerTopicName), {{partition, batch}}}}},
      get_partition_error,
      [this, partition](KafkaError error, const ProduceResponse& /*response*/) {
        if (!accept_result(error)) return;
        ++sequences_[partition];
        run_next_step();
      },
      [this] { end_transaction(false); });
}

void TransactionalProducer::commit_offset() {
  has_offset_ = true;
  TxnOffsetCommitRequest request{identity_, identity_.transactional_id};
  request.topics = {
      {std::string(kLedgerTopicName), {{.offset = static_cast<std::int64_t>(*transaction_)}}}};
  call_broker(
      request, get_partition_error,
      [this](KafkaError error, const auto& /*response*/) {
        if (accept_result(error)) run_next_step();
      },
      [this] { end_transaction(false); });
}

void TransactionalProducer::end_transaction(bool is_commit) {
  if (is_commit) history_.record_commit_request(*transaction_);
  call_broker(EndTxnRequest{identity_, is_commit}, get_response_error,
              [this, is_commit](KafkaError error, const auto& /*response*/) {
                CHECK(error != kInvalidTransactionState, "another request has ended transaction={}",
                      *transaction_);
                if (accept_result(error)) finish_transaction(is_commit);
              });
}

void TransactionalProducer::finish_transaction(bool is_committed) {
  const std::size_t index = *std::exchange(transaction_, std::nullopt);
  history_.record_outcome(index, is_committed);
  if (is_committed && has_offset_) committed_offset_ = static_cast<std::int64_t>(index);
  commit_count_ += is_committed;
  const bool is_slow = transaction_count_ > kFastTransactionCount && !final_commit_count_;
  const Duration max_delay = is_slow ? 1s : plan_.append_interval;
  if (context_.random.generate_bool(0.3)) return check_offset();
  if (!is_slow && context_.random.generate_bool()) return begin_transaction();
  run_after(context_.random.generate_duration({}, max_delay), [this] { begin_transaction(); });
}

void TransactionalProducer::check_offset() {
  const TopicList<std::int32_t> topics{{std::string(kLedgerTopicName), {0}}};
  call_broker(OffsetFetchRequest{identity_.transactional_id, topics, /*requires_stable=*/true},
              get_partition_error, [this](KafkaError error, const OffsetFetchResponse& response) {
                CHECK(error == kNoError, "OffsetFetch returned {}", get_error_name(error));
                const std::int64_t offset = response.topics.at(0).partitions.at(0).offset;
                CHECK(offset == committed_offset_, "atomicity: group={} has offset={}, expected {}",
                      identity_.transactional_id, offset, committed_offset_);
                begin_transaction();
              });
}

CommittedConsumer::CommittedConsumer(ClientContext context, TransactionHistory& history,
                                     std::int32_t partition)
    : SequentialClient(std::move(context), 0), history_(history), partition_(partition) {
  send_fetch();
}

void CommittedConsumer::send_fetch() {
  environment::Random& random = context_.random;
  const FetchPartition query{.index = partition_,
                             .fetch_offset = next_offset_.value,
                             .max_bytes = choose_value(random, {1, 300, 1 << 20})};
  call_broker(
      FetchRequest{.max_wait_ms = 500,
                   .min_bytes = choose_value(random, {1, 1, 200}),
                   .isolation_level = 1,
                   .topics = {{.name = std::string(kLedgerTopicName), .partitions = {query}}}},
      get_partition_error, [this](KafkaError error, const FetchResponse& response) {
        CHECK(error == kNoError, "Fetch returned {}", get_error_name(error));
        read_batches(response.topics.at(0).partitions.at(0));
        send_fetch();
      });
}

void CommittedConsumer::read_batches(const FetchPartitionResponse& response) {
  std::multimap<Offset, std::int64_t> upcoming_aborts;
  for (const AbortedTransaction& aborted : response.aborted_transactions)
    upcoming_aborts.emplace(Offset{aborted.first_offset}, aborted.producer_id);
  std::set<std::int64_t> aborted_ids;
  for (Bytes rest = response.records; const auto batch = storage::take_batch(rest);) {
    const Offset offset = std::exchange(next_offset_, batch->get_end_offset());
    CHECK(batch->get_base_offset() == offset && offset.value < response.last_stable_offset,
          "partition={} returned offset={}, expected {} below last_stable_offset={}", partition_,
          batch->get_base_offset(), offset, response.last_stable_offset);
    while (!upcoming_aborts.empty() && upcoming_aborts.begin()->first <= offset)
      aborted_ids.insert(upcoming_aborts.extract(upcoming_aborts.begin()).mapped());
    CHECK(partition::for_each_record(batch->get_bytes(), [&](const partition::Record& record) {
      if (batch->is_marker()) {
        if (record.key.value_or("").ends_with('\0')) aborted_ids.erase(batch->get_producer_id());
      } else if (!aborted_ids.contains(batch->get_producer_id())) {
        const std::size_t index = std::stoul(std::string(record.value.value_or("")));
        history_.observe_record(index, partition_, offset);
        observations_[index] = offset;
      }
    }));
  }
  is_at_end_ = next_offset_.value == response.high_watermark;
}

TransactionWorkload::TransactionWorkload(environment::World& world, const Plan& plan,
                                         ClientContext context)
    : world_(world), context_(std::move(context)) {
  for (std::uint32_t index = 0; index < plan.transactional_producer_count; ++index)
    producers_.emplace_back(context_, history_, index, plan);
  for (std::int32_t partition = 0; partition < kLedgerPartitionCount; ++partition)
    consumers_.emplace_back(context_, history_, partition);
  CHECK(world_.run_until([&] { return producers_.front().has_committed(); }, kProgressTimeout),
        "no progress: the first transaction does not commit; {}",
        producers_.front().get_last_failure());
}

void TransactionWorkload::check_recovery() {
  for (TransactionalProducer& producer : producers_) producer.finish_transactions();
  for (const TransactionalProducer& producer : producers_) {
    CHECK(world_.run_until([&] { return producer.is_finished(); }, kProgressTimeout),
          "no progress: a transaction does not commit; {}", producer.get_last_failure());
  }
  for (std::int32_t partition = 0; partition < kLedgerPartitionCount; ++partition) {
    CommittedConsumer consumer(context_, history_, partition);
    CHECK(world_.run_until([&] { return consumer.is_at_end(); }, kProgressTimeout),
          "no progress: the last stable offset of partition={} does not reach its end; {}",
          partition, consumer.get_last_failure());
    history_.check_complete_read(partition, consumer.get_observations());
  }
}

}  // namespace vrlog::simulation
