#pragma once

#include "cli/mirror/login_relay.h"
#include "cli/mirror/options.h"
#include "cli/mirror/partition_id.h"
#include "cli/mirror/rdkafka.h"
#include "io/network.h"

namespace vrlog::cli {

inline constexpr int kSourceTimeoutMs = 5000;

// Refuses a property that librdkafka does not accept, or that the mirror depends on.
Result<> validate_source_property(const std::string& name, const std::string& value);

RdkafkaPointer<rd_kafka_topic_partition_list_t> create_partition_list(
    const std::vector<PartitionId>& ids, std::int64_t offset);

struct SourceSetting {
  std::string value;
  // Set on the topic, as opposed to a default of the broker.
  bool is_explicit = false;
  // A shorter retention limit that the source can still undo. value is then the previous limit.
  std::optional<std::string> delayed_value;
};

using SourceSettings = std::map<std::string, SourceSetting>;

// One librdkafka handle for the source cluster, used by one thread at a time. Its errors are
// kPermissionDenied, kUnsupportedVersion for a request that the source lacks, or kUnavailable.
class SourceClient {
 public:
  static Result<std::unique_ptr<SourceClient>> create_client(Properties properties);

  // Waits briefly for the first connection. Returns whether a broker has refused its login.
  bool is_login_refused();
  // Returns the topics that the user may describe.
  Result<std::vector<std::string>> list_topics();
  // Returns kNotFound if the topic does not exist.
  Result<std::int32_t> fetch_partition_count(const std::string& topic);
  // Asks a leader of the topic, as request_topic_id describes.
  Result<std::string> fetch_topic_id(const std::string& topic);
  Result<partition::Compression> fetch_batch_codec(const PartitionId& id, std::int64_t offset);
  // Returns the brokers of the last fetch_partition_count that got a response, by ID.
  const std::map<std::int32_t, io::Address>& get_brokers() const { return brokers_; }
  // Returns their addresses, starting with the broker that has answered.
  std::vector<io::Address> list_broker_addresses() const;
  // Returns an empty string if the source has sent none.
  std::string get_cluster_id(int timeout_ms = 0) const;
  // position is RD_KAFKA_OFFSET_BEGINNING or RD_KAFKA_OFFSET_END.
  Result<OffsetMap> list_offsets(const std::vector<PartitionId>& ids, std::int64_t position);
  // Asks a leader of the last fetch_partition_count.
  Result<SourceSettings> fetch_settings(const std::string& topic);
  // Returns the settings by topic, from any broker that runs.
  Result<std::map<std::string, SourceSettings>> fetch_topic_settings(
      const std::set<std::string>& topics);
  // Returns when the last quota delay that the source has announced ends.
  MonotonicTime get_throttle_end_time() const { return throttle_end_time_; }

  rd_kafka_t* get_handle() const { return handle_.get(); }
  rd_kafka_topic_t* get_topic(const std::string& name);
  RdkafkaPointer<rd_kafka_queue_t> create_queue() const;
  // Also serves the handle's error events.
  Result<> check_error(rd_kafka_resp_err_t error, std::string_view subject);
  RdkafkaPointer<rd_kafka_AdminOptions_t> create_admin_options(
      int timeout_ms = kSourceTimeoutMs) const;
  // With timeout_ms=-1, the timeout of the request bounds the wait.
  Result<RdkafkaPointer<rd_kafka_event_t>> wait_for_result(rd_kafka_queue_t* queue,
                                                           std::string_view subject,
                                                           int timeout_ms = -1);

 private:
  Result<std::map<std::string, SourceSettings>> describe_topics(const std::set<std::string>& topics,
                                                                std::int32_t broker_id,
                                                                int timeout_ms);

  Properties properties_;
  std::map<std::int32_t, io::Address> brokers_;
  // The last connection error since a request succeeded.
  std::string connection_error_;
  // A broker that led a partition in the last fetch_partition_count, or -1.
  std::int32_t leader_id_ = -1;
  // The broker that answered the last fetch_partition_count, or -1.
  std::int32_t responder_id_ = -1;
  // The leader of each partition in the last fetch_partition_count, by index.
  std::map<std::int32_t, std::int32_t> partition_leader_ids_;
  MonotonicTime throttle_end_time_;
  bool has_refused_login_ = false;
  std::optional<LoginRelay> relay_;
  RdkafkaPointer<rd_kafka_t> handle_{nullptr, nullptr};
  std::map<std::string, RdkafkaPointer<rd_kafka_topic_t>> topics_;
};

}  // namespace vrlog::cli
