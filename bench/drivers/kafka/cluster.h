#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "bench/drivers/kafka/broker_connection.h"

namespace vrlog::bench {

inline constexpr std::int32_t kNoLeader = -1;

// Carries the infrequent requests. Its callbacks receive null if the connection fails.
class ControlConnection final : public BrokerConnection {
 public:
  using BrokerConnection::BrokerConnection;

  template <typename Request>
  void call_broker(Request request, Function<void(const typename Request::Response*)> on_done) {
    callbacks_.emplace_back(
        [this, on_done = std::move(on_done)](const Buffer* frame) mutable -> Result<> {
          typename Request::Response response;
          if (frame != nullptr) TRY(decode_response<Request>(*frame, response));
          on_done(frame != nullptr ? &response : nullptr);
          return {};
        });
    unsent_requests_.emplace_back([this, request = std::move(request)] { send_request(request); });
    if (is_ready()) handle_ready();
  }

 private:
  void handle_ready() override;
  Result<> handle_response(const Buffer& frame) override;
  void handle_failure(ClientError error) override;

  std::vector<Task> unsent_requests_;
  std::deque<Function<Result<>(const Buffer*)>> callbacks_;
};

// The brokers and partition leaders as the clients of one thread know them.
class Cluster {
 public:
  // offset is absent if the attempt failed.
  using OffsetCallback =
      std::function<void(std::uint32_t partition, std::optional<std::int64_t> offset)>;

  Cluster(Recorder& recorder, const ClientOptions& options);

  Recorder& get_recorder() const { return recorder_; }
  const ClientOptions& get_options() const { return options_; }
  const protocol::Uuid& get_topic_id() const { return topic_id_; }
  // 0 until the first metadata arrives.
  std::size_t get_partition_count() const { return leaders_.size(); }
  // Returns kNoLeader or a broker whose address is known.
  std::int32_t get_leader(std::uint32_t partition) const {
    return partition < leaders_.size() ? leaders_[partition].leader_id : kNoLeader;
  }
  const io::Address& get_address(std::int32_t broker) const { return brokers_.at(broker); }
  // Returns the connection that last delivered metadata.
  ControlConnection& get_any_connection() { return get_connection(responsive_address_); }

  // Coalesces calls to one request in each retry_backoff.
  void request_metadata();
  void apply_hint(std::uint32_t partition, const std::optional<protocol::LeaderHint>& hint,
                  const std::vector<protocol::Broker>& endpoints);
  // Makes one ListOffsets attempt, and calls on_offset once for each partition.
  void find_offsets(const std::vector<std::uint32_t>& partitions, std::int64_t timestamp,
                    const OffsetCallback& on_offset);
  // The error ends the run unless it is retriable.
  void report_error(std::string_view api_name, protocol::KafkaError error,
                    std::string_view detail = "");

 private:
  ControlConnection& get_connection(const io::Address& address);
  void send_metadata_request();
  void apply_metadata(const protocol::MetadataResponse& response);
  void add_brokers(const std::vector<protocol::Broker>& brokers);

  Recorder& recorder_;
  const ClientOptions& options_;
  std::map<io::Address, ControlConnection> connections_;
  std::map<std::int32_t, io::Address> brokers_;
  protocol::Uuid topic_id_;
  std::vector<protocol::LeaderHint> leaders_;
  // Successive requests go to different sources, so a stale or silent broker delays none of them.
  std::vector<io::Address> metadata_sources_;
  std::size_t next_source_index_ = 0;
  std::set<io::Address> busy_sources_;
  io::Address responsive_address_;
  std::unique_ptr<io::Timer> metadata_timer_;
  Timestamp last_request_time_;
  bool is_metadata_requested_ = false;
};

}  // namespace vrlog::bench
