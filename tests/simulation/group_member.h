#pragma once

#include "group_history.h"
#include "kafka_client.h"

namespace vrlog::simulation {

// A member of the consumer group. It joins, commits its partitions, fetches all offsets, and
// sometimes leaves or misses its session timeout. It has one request in flight.
class GroupMember final : public KafkaClient {
 public:
  GroupMember(ClientContext context, GroupHistory& history);

  // Stops after one more commit or heartbeat, and a fetch, have succeeded.
  void finish_committing();
  bool is_finished() const { return step_ == Step::kStop; }

 private:
  enum class Step : std::uint8_t {
    kJoin,
    kSync,
    kFetch,
    kCommit,
    kHeartbeat,
    kLeave,
    kLastFetch,
    kStop
  };

  void request_broker() override;
  void handle_connected() override;
  void run_step();
  void schedule_step(Step step);
  Step choose_step();
  // Like accept_result, but joins again after an error that calls for it.
  bool accept_group_result(std::string_view api_name, protocol::KafkaError error);

  void join_group();
  void sync_group();
  void fetch_offsets();
  void commit_offset();
  void send_heartbeat();
  void leave_group();

  GroupHistory& history_;
  Step step_ = Step::kJoin;
  std::string member_id_;
  std::int32_t generation_ = -1;
  bool is_leader_ = false;
  // One byte for each assigned partition.
  std::string partitions_;
  // No timeout can remove the member before this time.
  MonotonicTime min_expiry_time_ = MonotonicTime::min();
  bool is_finishing_ = false;
  std::unique_ptr<io::Timer> step_timer_;
};

}  // namespace vrlog::simulation
