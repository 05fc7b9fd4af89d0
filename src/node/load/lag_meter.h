#pragma once

#include "node/load/usage.h"
#include "node/shard_set.h"
#include "partition/requests.h"

namespace vrlog::node {

// Measures the lag of the consumer groups that this node coordinates, on demand. It runs on shard
// 0, and reads frozen copies of the coordinators' states off the event loop.
class LagMeter {
 public:
  // After this time, a caller gets the previous result or an incomplete one.
  static constexpr Duration kMaxWait = 1200ms;

  LagMeter(NodeId node_id, const ShardSet& shards) : node_id_(node_id), shards_(shards) {}

  // on_done may run inside the call.
  void measure_lags(Function<void(const GroupLags&)> on_done);

 private:
  struct Measurement;
  using FetchCallback = Function<void(const partition::FetchReply&, const Buffer& batches)>;

  void list_partitions();
  // Queries the next ranges or, once the lags are computed, reads the next timestamps.
  void run_next_batch();
  // on_reply does not run after the end of its batch.
  void send_fetch(GroupId group, const partition::FetchRequest& request,
                  const Completion& completion, FetchCallback on_reply);
  void query_ranges(const Completion& completion);
  void read_timestamps(const Completion& completion);
  void compute_lags();
  void finish_measurement();
  void answer_callers();
  // False too if this node has become the leader of a partition that the result lacks.
  bool has_result_within(Duration max_age) const;

  NodeId node_id_;
  const ShardSet& shards_;
  io::EventLoop& loop_ = shards_.loop;
  std::unique_ptr<io::DiskQueue> queue_ = loop_.create_disk_queue(io::DiskPriority::kSnapshot);
  std::unique_ptr<io::Timer> wait_timer_ = loop_.create_timer([this] { answer_callers(); });
  std::unique_ptr<io::Timer> batch_timer_ = loop_.create_timer([this] { run_next_batch(); });
  std::uint64_t batch_number_ = 0;
  // Null unless one is in progress.
  std::shared_ptr<Measurement> measurement_;
  std::vector<Function<void(const GroupLags&)>> callers_;
  GroupLags result_;
  // The coordinator partitions that measurement_ and result_ cover.
  std::set<GroupId> measured_partitions_;
  std::set<GroupId> result_partitions_;
  std::optional<MonotonicTime> result_time_;
};

}  // namespace vrlog::node
