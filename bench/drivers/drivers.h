#pragma once

#include "bench/load/driver.h"

namespace vrlog::bench {

// The built-in Kafka client. Each Produce request has one partition, as librdkafka's do.
std::unique_ptr<Driver> create_kafka_driver(Recorder& recorder, const RunOptions& options);

// One librdkafka instance for each producer and consumer.
std::unique_ptr<Driver> create_rdkafka_driver(Recorder& recorder, const RunOptions& options);

// NATS JetStream, for comparison in a steady state: it never retries. Partition P of topic T is
// the stream "T-P" with the subject "T.P".
std::unique_ptr<Driver> create_nats_driver(Recorder& recorder, const RunOptions& options);

}  // namespace vrlog::bench
