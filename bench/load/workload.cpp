#include "bench/load/workload.h"

#include <fmt/compile.h>

#include <cmath>

#include "base/checksum.h"

namespace vrlog::bench {
namespace {

constexpr std::size_t kKeySize = 8;
// So many that the records of one compressed block seldom share bytes.
constexpr std::size_t kRandomPositionCount = 1U << 20U;
constexpr std::size_t kEventCount = 1U << 16U;

}  // namespace

RecordFactory::RecordFactory(const ProducerOptions& options, RandomEngine& random)
    : sizes_(options.record_sizes), key_size_(options.key_count != 0 ? kKeySize : 0) {
  for (const auto& [size, weight] : sizes_) {
    total_weight_ += weight;
    max_value_size_ = std::max(max_value_size_, size);
  }
  random_bytes_.resize(kRandomPositionCount + max_value_size_);
  std::ranges::generate(random_bytes_, std::ref(random));
  while (options.payload != PayloadKind::kRandom && events_.size() < kEventCount) {
    events_.push_back(generate_value(options.payload, random() % kEventCount, random));
    max_value_size_ = std::max(max_value_size_, kMinRecordSize + events_.back().size());
  }
}

RecordFactory::Content RecordFactory::build_record(const RecordIdentity& identity,
                                                   std::uint32_t key, BufferBuilder& output) const {
  const auto position =
      std::bit_cast<std::array<std::uint8_t, 8>>(std::array{identity.partition, identity.sequence});
  const std::uint64_t hash = compute_checksum(position, Checksum(identity.producer)).value;
  auto size = sizes_.begin();
  for (auto rank = (hash >> 20U) % total_weight_; rank >= size->weight; ++size)
    rank -= size->weight;

  // The events are in random order. Reading them in sequence avoids a cache miss for each record.
  const std::uint64_t first_event_index =
      compute_checksum(Bytes(position).first(sizeof(identity.partition)),
                       Checksum(identity.producer))
          .value;
  const Bytes payload =
      events_.empty()
          ? Bytes(random_bytes_).subspan(hash % kRandomPositionCount, size->size - kMinRecordSize)
          : to_bytes(events_[(first_event_index + identity.sequence) % kEventCount]);
  const std::size_t total_size = key_size_ + kMinRecordSize + payload.size();
  const MutableBytes bytes(output.extend(total_size), total_size);
  if (key_size_ != 0)
    fmt::format_to(reinterpret_cast<char*>(bytes.data()), FMT_COMPILE("{:08x}"), key);
  const MutableBytes value = bytes.subspan(key_size_);
  std::ranges::copy(payload, value.data() + kMinRecordSize);
  write_record_header(identity, bytes.first(key_size_), value);
  return {bytes.first(key_size_), value};
}

ArrivalProcess::ArrivalProcess(const ProducerOptions& options, double share, RandomEngine& random)
    : options_(options),
      share_(share),
      random_(random),
      phase_end_ns_(options.schedule.at(0).duration.count()) {
  // A random phase keeps the uniform arrivals of different threads apart.
  advance_by(std::uniform_real_distribution<>()(random_));
}

void ArrivalProcess::advance_time() {
  advance_by(options_.has_uniform_arrivals ? 1 : std::exponential_distribution<>()(random_));
}

void ArrivalProcess::advance_by(double expected_append_count) {
  // Bounds the search of a thread whose share is almost 0.
  constexpr double kMaxTimeNs = Duration(24h * 365).count();
  while (time_ns_ < kMaxTimeNs) {
    const double appends_per_ns = options_.schedule[phase_index_].records_per_second * share_ /
                                  options_.batch_record_count / 1e9;
    const double remaining_append_count = (phase_end_ns_ - time_ns_) * appends_per_ns;
    if (expected_append_count < remaining_append_count) {
      time_ns_ += expected_append_count / appends_per_ns;
      return;
    }
    expected_append_count -= remaining_append_count;
    time_ns_ = phase_end_ns_;
    phase_index_ = (phase_index_ + 1) % options_.schedule.size();
    phase_end_ns_ += options_.schedule[phase_index_].duration.count();
  }
}

std::vector<std::uint32_t> assign_partitions(const ProducerOptions& options,
                                             std::uint32_t producer_index,
                                             std::uint32_t partition_count) {
  const std::uint32_t limit = options.partitions_per_producer;
  std::vector<std::uint32_t> partitions(limit == 0 ? partition_count
                                                   : std::min(limit, partition_count));
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    partitions[index] = (producer_index * partitions.size() + index) % partition_count;
  }
  return partitions;
}

KeyDistribution::KeyDistribution(const ProducerOptions& options, std::uint32_t partition_count,
                                 std::uint32_t thread_index)
    : partition_count_(partition_count) {
  std::vector<double> producer_counts(partition_count);
  std::vector<double> local_producer_counts(partition_count);
  for (std::uint32_t index = 0; index < options.count; ++index) {
    for (const std::uint32_t partition : assign_partitions(options, index, partition_count)) {
      ++producer_counts[partition];
      if (index % options.thread_count == thread_index) ++local_producer_counts[partition];
    }
  }
  std::vector<double> weights(options.key_count != 0 ? options.key_count : partition_count);
  double total_weight = 0;
  for (std::uint32_t key = 0; key < weights.size(); ++key) {
    const std::uint32_t partition = get_partition(key);
    if (producer_counts[partition] == 0) continue;
    const double weight = options.key_count != 0 ? std::pow(key + 1, -options.zipf_exponent) : 1;
    weights[key] = weight * local_producer_counts[partition] / producer_counts[partition];
    total_weight += weight;
    share_ += weights[key];
  }
  if (share_ == 0) return;
  share_ /= total_weight;
  distribution_ = {weights.begin(), weights.end()};
}

}  // namespace vrlog::bench
