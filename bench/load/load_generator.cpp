#include "bench/load/load_generator.h"

namespace vrlog::bench {
namespace {

// A partition is backlogged if its producers have this many times their window outstanding.
constexpr std::uint64_t kBacklogWindowCount = 16;
// After this many consecutive appends to backlogged partitions, the next ones would only be queued
// too. A wakeup for each would take the CPU that the responses need. See
// journal/design/overload.md.
constexpr std::uint64_t kMinBackloggedAppendCount = 64;
constexpr Duration kBackloggedTimerInterval = 1ms;

}  // namespace

LoadGenerator::LoadGenerator(Recorder& recorder, Driver& driver, const ProducerOptions& options,
                             Assignment assignment)
    : recorder_(recorder),
      options_(options),
      random_(recorder.get_loop().generate_random()),
      records_(options, random_),
      keys_(options, assignment.partition_count, assignment.thread_index),
      timer_(recorder.get_loop().create_timer([this] { handle_timer(); })) {
  if (!options.schedule.empty()) arrivals_.emplace(options, keys_.get_share(), random_);
  for (std::uint32_t partition = 0; partition < assignment.partition_count; ++partition) {
    partitions_.push_back({RangeLog(recorder.get_sink(), {RangeKind::kAcknowledged, partition})});
  }
  for (auto index = assignment.thread_index; index < options.count; index += options.thread_count) {
    ProducerState producer{
        .id = (std::uint64_t{assignment.generator} << 32U) | index,
        .partitions = assign_partitions(options, index, assignment.partition_count),
        .credit = std::uint64_t{options.max_in_flight} * options.batch_record_count};
    for (const std::uint32_t partition : producer.partitions) {
      partitions_[partition].routes.emplace_back(producers_.size(), producer.next_sequences.size());
      producer.next_sequences.push_back(0);
    }
    producer.client = driver.create_producer({*this, records_, producer.id, producer.partitions});
    producers_.push_back(std::move(producer));
  }
}

bool LoadGenerator::poll_readiness() {
  bool is_ready = true;
  for (ProducerState& producer : producers_) is_ready &= producer.client->poll_readiness();
  return is_ready;
}

void LoadGenerator::start_load(Timestamp start_time, Timestamp end_time) {
  start_time_ = start_time;
  end_time_ = end_time;
  timer_->start_timer(start_time - recorder_.get_time());
}

bool LoadGenerator::is_drained() const {
  const Timestamp next_time =
      arrivals_ ? start_time_ + arrivals_->get_next_time() : recorder_.get_time();
  return next_time >= end_time_ &&
         std::ranges::all_of(partitions_, std::logical_not{}, &PartitionState::outstanding_count);
}

void LoadGenerator::handle_timer() {
  const Timestamp now = recorder_.get_time();
  if (arrivals_) return submit_due_appends(now);
  for (ProducerState& producer : producers_) spend_credit(producer, now);
}

void LoadGenerator::submit_due_appends(Timestamp now) {
  // A generator that is behind its schedule still reads responses.
  constexpr int kMaxAppendsPerIteration = 4096;
  for (int append_count = 0;; ++append_count) {
    const Timestamp scheduled_time = start_time_ + arrivals_->get_next_time();
    if (scheduled_time >= end_time_) return;
    if (scheduled_time > now || append_count == kMaxAppendsPerIteration) {
      const bool should_coalesce =
          scheduled_time > now && backlogged_append_count_ >= kMinBackloggedAppendCount;
      return timer_->start_timer(scheduled_time - recorder_.get_time() +
                                 (should_coalesce ? kBackloggedTimerInterval : Duration::zero()));
    }
    arrivals_->advance_time();
    recorder_.add_sample(
        {kNoPartition, Metric::kLateness, get_latency_bucket(now - scheduled_time)});
    const std::uint32_t key = keys_.generate_key(random_);
    const PartitionState& partition = partitions_[keys_.get_partition(key)];
    backlogged_append_count_ = is_backlogged(partition) ? backlogged_append_count_ + 1 : 0;
    const Route route = partition.routes[random_() % partition.routes.size()];
    submit_append(producers_[route.producer_index], route.partition_index, key, scheduled_time);
  }
}

bool LoadGenerator::is_backlogged(const PartitionState& partition) const {
  const std::uint64_t window_size =
      std::uint64_t{options_.max_in_flight} *
      std::max(options_.batch_record_count, options_.max_batch_record_count);
  return partition.outstanding_count > kBacklogWindowCount * window_size * partition.routes.size();
}

void LoadGenerator::spend_credit(ProducerState& producer, Timestamp now) {
  while (producer.credit >= options_.batch_record_count && now < end_time_) {
    producer.credit -= options_.batch_record_count;
    const std::uint32_t key = keys_.generate_key(random_);
    const std::size_t count = producer.partitions.size();
    submit_append(producer,
                  count == partitions_.size() ? keys_.get_partition(key) : random_() % count, key,
                  now);
  }
}

void LoadGenerator::submit_append(ProducerState& producer, std::size_t partition_index,
                                  std::uint32_t key, Timestamp scheduled_time) {
  const std::uint32_t count = options_.batch_record_count;
  std::uint32_t& sequence = producer.next_sequences[partition_index];
  if (sequence > UINT32_MAX - count) {
    end_time_ = scheduled_time;
    return recorder_.get_sink().submit_error(
        "a producer reached 2^32 records in one partition; raise --producers", true);
  }
  partitions_[producer.partitions[partition_index]].outstanding_count += count;
  sequence += count;
  producer.client->submit_append(partition_index, {scheduled_time, sequence - count, key});
}

void LoadGenerator::acknowledge_records(const RecordIdentity& first, std::uint32_t count,
                                        std::int64_t offset) {
  const Timestamp now = recorder_.get_time();
  PartitionState& partition = partitions_[first.partition];
  const RecordRange range{offset, first.producer, first.sequence, count};
  partition.acknowledgements.add_range(range);
  partition.outstanding_count -= count;
  if (offset >= 0) partition.end_offset = std::max(partition.end_offset, range.get_end_offset());
  const std::uint16_t bucket = get_latency_bucket(now - first.scheduled_time);
  recorder_.add_sample({first.partition, Metric::kAppendLatency, bucket}, count);
  recorder_.record_stall(Metric::kAppendStall, partition.stalls, first, now);
  if (arrivals_) return;
  ProducerState& producer =
      producers_[static_cast<std::uint32_t>(first.producer) / options_.thread_count];
  producer.credit += count;
  spend_credit(producer, now);
}

void LoadGenerator::extend_offsets(std::vector<OffsetRange>& offsets) const {
  for (std::size_t partition = 0; partition < partitions_.size(); ++partition) {
    offsets[partition].end = std::max(offsets[partition].end, partitions_[partition].end_offset);
  }
}

std::uint64_t LoadGenerator::finish_load() {
  timer_->cancel_timer();
  for (ProducerState& producer : producers_) producer.client.reset();
  std::uint64_t failed_count = 0;
  for (std::uint32_t index = 0; index < partitions_.size(); ++index) {
    PartitionState& partition = partitions_[index];
    partition.acknowledgements.flush_ranges();
    RangeLog sent_log(recorder_.get_sink(), {RangeKind::kSent, index});
    for (const Route& route : partition.routes) {
      const ProducerState& producer = producers_[route.producer_index];
      sent_log.add_range({0, producer.id, 0, producer.next_sequences[route.partition_index]});
    }
    sent_log.flush_ranges();
    if (partition.outstanding_count == 0) continue;
    failed_count += partition.outstanding_count;
    for (const Metric metric : {Metric::kAppendLatency, Metric::kAppendStall}) {
      recorder_.add_sample({index, metric, kInfiniteBucket}, partition.outstanding_count);
    }
  }
  return failed_count;
}

}  // namespace vrlog::bench
