#pragma once

#include <memory>
#include <vector>

#include "bench/load/options.h"
#include "bench/load/read_tracker.h"
#include "bench/load/recorder.h"
#include "bench/load/workload.h"

// A driver speaks one protocol or wraps one client library. Scheduling, recording and checking are
// the same for all. Each object belongs to the event loop of its Recorder.
namespace vrlog::bench {

// ProducerOptions::batch_record_count records with one key and consecutive sequences.
struct Append {
  Timestamp scheduled_time;
  std::uint32_t first_sequence = 0;
  std::uint32_t key = 0;
};

class ProducerHost {
 public:
  virtual ~ProducerHost() = default;

  // Reports count records that start with first. offset may be kUnknownOffset. It may call
  // submit_append.
  virtual void acknowledge_records(const RecordIdentity& first, std::uint32_t count,
                                   std::int64_t offset) = 0;
};

struct ProducerContext {
  ProducerHost& host;
  const RecordFactory& records;
  std::uint64_t producer = 0;
  std::vector<std::uint32_t> partitions;

  RecordIdentity get_identity(std::size_t partition_index, const Append& append,
                              std::uint32_t record_index = 0) const {
    return {producer, partitions[partition_index], append.first_sequence + record_index,
            append.scheduled_time};
  }
};

// Retries until its records are acknowledged, or submits a fatal error.
class Producer {
 public:
  virtual ~Producer() = default;

  // Whether it has its connections and its producer ID. It is polled until the load starts.
  virtual bool poll_readiness() = 0;
  // partition_index is an index into ProducerContext::partitions.
  virtual void submit_append(std::size_t partition_index, const Append& append) = 0;
};

// Passes records to its ReadTracker until it is destroyed.
class Consumer {
 public:
  virtual ~Consumer() = default;

  // Whether it is fetching. It is polled until the load starts.
  virtual bool poll_readiness() = 0;
};

class Driver {
 public:
  using OffsetsCallback = Function<void(std::vector<OffsetRange>)>;

  virtual ~Driver() = default;

  // Retries until it has the offsets of every partition. One call at a time.
  virtual void list_offsets(OffsetsCallback on_done) = 0;
  virtual std::unique_ptr<Producer> create_producer(ProducerContext context) = 0;
  virtual std::unique_ptr<Consumer> create_consumer(ReadTracker& tracker) = 0;
};

using DriverFactory = std::unique_ptr<Driver> (*)(Recorder& recorder, const RunOptions& options);

}  // namespace vrlog::bench
