#pragma once

#include "bench/drivers/kafka/cluster.h"
#include "bench/load/driver.h"

namespace vrlog::bench {

// An idempotent producer with its own producer ID and its own connection to each leader. It never
// changes its epoch, so a broker must deduplicate every retry; a sequence error is fatal.
std::unique_ptr<Producer> create_kafka_producer(Cluster& cluster, const ProducerOptions& options,
                                                ProducerContext context);

// A consumer without a group. It has one Fetch in flight to each leader.
std::unique_ptr<Consumer> create_kafka_consumer(Cluster& cluster, ReadTracker& tracker);

}  // namespace vrlog::bench
