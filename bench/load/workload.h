#pragma once

#include <boost/random/discrete_distribution.hpp>

#include <array>
#include <random>
#include <string_view>
#include <vector>

#include "bench/history/record_value.h"
#include "bench/load/options.h"

// What is sent, where and when.
namespace vrlog::bench {

using RandomEngine = std::mt19937_64;

// The bytes of a record are a function of its identity and key, so a retry repeats them exactly.
class RecordFactory {
 public:
  struct Content {
    // Empty if the workload has no keys.
    Bytes key;
    Bytes value;
  };

  RecordFactory(const ProducerOptions& options, RandomEngine& random);

  // Returns the highest number of bytes that build_record appends.
  std::size_t get_max_size() const { return key_size_ + max_value_size_; }
  // Appends the key and the value to output, and returns references to them.
  Content build_record(const RecordIdentity& identity, std::uint32_t key,
                       BufferBuilder& output) const;

 private:
  std::vector<WeightedSize> sizes_;
  std::uint64_t total_weight_ = 0;
  std::size_t key_size_;
  std::size_t max_value_size_ = 0;
  std::vector<std::uint8_t> random_bytes_;
  // Empty for PayloadKind::kRandom.
  std::vector<std::string> events_;
};

// Generates the scheduled times of one thread's appends, relative to the start of the load.
class ArrivalProcess {
 public:
  // share is the fraction of the total rate that this thread generates.
  ArrivalProcess(const ProducerOptions& options, double share, RandomEngine& random);

  Duration get_next_time() const { return Duration(static_cast<std::int64_t>(time_ns_)); }
  void advance_time();

 private:
  void advance_by(double expected_append_count);

  const ProducerOptions& options_;
  double share_;
  RandomEngine& random_;
  double time_ns_ = 0;
  std::size_t phase_index_ = 0;
  double phase_end_ns_;
};

// Returns the partitions that a producer writes to.
std::vector<std::uint32_t> assign_partitions(const ProducerOptions& options,
                                             std::uint32_t producer_index,
                                             std::uint32_t partition_count);

// Draws the keys of one thread. A key's traffic is divided evenly among the producers of its
// partition, so the threads together follow the requested distribution.
class KeyDistribution {
 public:
  KeyDistribution(const ProducerOptions& options, std::uint32_t partition_count,
                  std::uint32_t thread_index);

  // Returns this thread's fraction of all traffic.
  double get_share() const { return share_; }
  std::uint32_t generate_key(RandomEngine& random) const { return distribution_(random); }
  std::uint32_t get_partition(std::uint32_t key) const { return key % partition_count_; }

 private:
  std::uint32_t partition_count_;
  double share_ = 0;
  boost::random::discrete_distribution<std::uint32_t> distribution_;
};

}  // namespace vrlog::bench
