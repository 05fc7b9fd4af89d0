#pragma once

#include <memory>

#include "io/clock.h"
#include "partition/leadership_evidence.h"
#include "partition/partition.h"
#include "partition/partition_state.h"
#include "partition/record_reader.h"
#include "partition/requests.h"
#include "storage/segment/segment_log.h"

namespace vrlog::partition {

// What the components of one Partition share.
struct Context {
  GroupId group;
  vsr::StateMachineHost& host;
  io::EventLoop& loop;
  storage::SegmentCache& cache;
  const io::Clock& clock;
  storage::SegmentLog segments;
  TopicConfig config{.retention_ms = -1};
  PartitionState state;
  RangeFileStore ranges{segments, state.log, cache, host};
  RecordReader records{segments, ranges, state.log};
  PartitionStatistics statistics;
  // While leading, the time of clock at which the log time would have been zero.
  MonotonicTime log_time_origin;
  LeadershipEvidence leadership;
  // Every member had the records below it before any seal, so every salvage copies them.
  Offset salvageable_end;
  // Makes the primary start a segment with the next append.
  bool should_start_segment = false;
  // A sealed group commits no marker, so its primary ends transactions in this copy of the table.
  // The coordinators keep those decisions, and send them again and again.
  std::unique_ptr<TransactionTable> sealed_transactions;

  // Returns the transactions as readers see them.
  const TransactionTable& get_visible_transactions() const {
    return sealed_transactions ? *sealed_transactions : state.log.transactions;
  }
  // Kafka's last stable offset: a read_committed client reads only below it.
  Offset get_stable_offset() const {
    return std::max(get_visible_transactions().get_stable_offset(state.log.end_offset),
                    state.log.get_low_watermark());
  }
  bool is_disk_full() const { return host.is_disk_full() || segments.is_out_of_space(); }
  LeaderEpoch get_visible_epoch(LeaderEpoch epoch) const {
    return std::max(epoch, config.min_record_epoch);
  }
  LogTime get_log_time() const {
    return LogTime{(clock.get_monotonic_time() - log_time_origin) / 1ms};
  }
};

// The means to answer one request.
struct Responder {
  FormatVersion version;
  vsr::ReplyCallback on_reply;

  template <typename Body>
  void send_reply(const Body& body, Buffer data = {},
                  MonotonicTime answer_time = MonotonicTime::max()) {
    on_reply({.body = format::encode_value(body, version),
              .data = std::move(data),
              .answer_time = answer_time});
  }

  void send_not_executed() { on_reply({.outcome = vsr::Outcome::kNotExecuted}); }
};

}  // namespace vrlog::partition
