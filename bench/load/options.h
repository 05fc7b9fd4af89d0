#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "bench/history/partition_filter.h"
#include "bench/load/telemetry.h"
#include "io/network.h"

// `vrlog-bench run --help` describes the fields.
namespace vrlog::bench {

struct RatePhase {
  Duration duration{};
  double records_per_second = 0;
};

struct WeightedSize {
  std::size_t size = 0;
  std::uint64_t weight = 1;
};

struct ClientOptions {
  std::vector<io::Address> bootstrap;
  std::string topic;
  Duration request_timeout = 10s;
  Duration former_leader_timeout = 200ms;
  Duration retry_backoff = 10ms;
  // A broker may forward requests for a partition that it no longer leads, without an error.
  Duration metadata_max_age = 2s;
  std::string tls_ca_file;
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string sasl_mechanism = "SCRAM-SHA-256";
  // Empty disables SASL.
  std::string sasl_username;
  std::string sasl_password;
  // KEY=VALUE settings of librdkafka.
  std::vector<std::string> properties;
};

struct ProducerOptions {
  std::uint32_t count = 32;
  std::uint32_t thread_count = 2;
  // 0 means all.
  std::uint32_t partitions_per_producer = 0;
  // Repeats until the load ends. Empty means a closed loop.
  std::vector<RatePhase> schedule;
  // Removes the queueing that bursts cause; turn it on to measure the latency of a lone append. It
  // is off because independent producers do send bursts. See journal/design/load-generator.md.
  bool has_uniform_arrivals = false;
  std::uint32_t max_in_flight = 5;
  std::uint32_t batch_record_count = 1;
  std::uint32_t max_batch_record_count = 1;
  PayloadKind payload = PayloadKind::kRandom;
  std::vector<WeightedSize> record_sizes = {{.size = 100}};
  // 0 means records without keys, spread evenly over the partitions.
  std::uint32_t key_count = 0;
  double zipf_exponent = 0.99;
};

struct ConsumerOptions {
  std::uint32_t tail_count = 1;
  std::uint32_t replay_count = 0;
  std::uint32_t thread_count = 1;
  PartitionFilter partitions;
  // Of each replay consumer. 0 means unlimited.
  std::uint64_t replay_bytes_per_second = 0;
  // Turn it on for a run that outlasts the topic's retention. It is off because the check then
  // accepts the absence of the oldest records. See journal/design/load-generator.md.
  bool is_retention_allowed = false;
};

struct RunOptions {
  ClientOptions client;
  ProducerOptions producers;
  ConsumerOptions consumers;
  // A Unix time. The load starts then, or as soon after it as every client is connected.
  std::uint64_t start_ms = 0;
  Duration warmup{};
  // After the warm-up. 0 means until a stop is requested.
  Duration duration = 10s;
  Duration startup_timeout = 30s;
  Duration drain_timeout = 60s;
  Duration consumer_grace{};
  bool should_verify = true;
};

}  // namespace vrlog::bench
