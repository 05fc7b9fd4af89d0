#include "bench/drivers/kafka/cluster.h"

#include "kafka/protocol/offsets.h"

namespace vrlog::bench {
namespace {

constexpr std::size_t kMaxDiscoveredSourceCount = 8;

}  // namespace

void ControlConnection::handle_ready() {
  for (Task& send : std::exchange(unsent_requests_, {})) send();
}

Result<> ControlConnection::handle_response(const Buffer& frame) {
  auto callback = std::move(callbacks_.front());
  callbacks_.pop_front();
  return callback(&frame);
}

void ControlConnection::handle_failure(ClientError /*error*/) {
  unsent_requests_.clear();
  for (auto& callback : std::exchange(callbacks_, {})) (void)callback(nullptr);
}

Cluster::Cluster(Recorder& recorder, const ClientOptions& options)
    : recorder_(recorder),
      options_(options),
      metadata_sources_(options.bootstrap),
      next_source_index_(recorder.get_loop().generate_random()),
      responsive_address_(options.bootstrap.at(0)),
      metadata_timer_(recorder.get_loop().create_timer([this] { send_metadata_request(); })) {
  request_metadata();
}

ControlConnection& Cluster::get_connection(const io::Address& address) {
  ControlConnection& connection =
      connections_.try_emplace(address, recorder_, options_).first->second;
  connection.open_connection(address);
  return connection;
}

void Cluster::request_metadata() {
  if (std::exchange(is_metadata_requested_, true)) return;
  metadata_timer_->start_timer(
      std::max(Duration{}, last_request_time_ + options_.retry_backoff - recorder_.get_time()));
}

void Cluster::send_metadata_request() {
  is_metadata_requested_ = false;
  last_request_time_ = recorder_.get_time();
  metadata_timer_->start_timer(options_.metadata_max_age);
  const io::Address address = metadata_sources_[next_source_index_++ % metadata_sources_.size()];
  if (!busy_sources_.insert(address).second) return request_metadata();
  protocol::MetadataRequest request;
  request.topics.emplace().push_back({.name = options_.topic});
  get_connection(address).call_broker(request, [this, address](const auto* response) {
    busy_sources_.erase(address);
    if (response == nullptr) return request_metadata();
    responsive_address_ = address;
    apply_metadata(*response);
  });
}

void Cluster::add_brokers(const std::vector<protocol::Broker>& brokers) {
  const std::uint32_t first_index = recorder_.get_loop().generate_random();
  for (std::size_t index = 0; index < brokers.size(); ++index) {
    const protocol::Broker& broker = brokers[(first_index + index) % brokers.size()];
    const io::Address address{broker.host, static_cast<std::uint16_t>(broker.port)};
    brokers_[broker.node_id] = address;
    if (metadata_sources_.size() < options_.bootstrap.size() + kMaxDiscoveredSourceCount &&
        std::ranges::count(metadata_sources_, address) == 0) {
      metadata_sources_.push_back(address);
    }
  }
}

void Cluster::apply_metadata(const protocol::MetadataResponse& response) {
  add_brokers(response.brokers);
  for (const protocol::MetadataTopic& topic : response.topics) {
    if (topic.error != protocol::kNoError) return report_error("Metadata", topic.error);
    topic_id_ = topic.topic_id;
    leaders_.resize(std::max(leaders_.size(), topic.partitions.size()));
    for (const protocol::MetadataPartition& partition : topic.partitions) {
      const auto index = static_cast<std::size_t>(partition.index);
      if (index < leaders_.size() && brokers_.contains(partition.leader_id) &&
          partition.leader_epoch >= leaders_[index].leader_epoch) {
        leaders_[index] = {partition.leader_id, partition.leader_epoch};
      }
    }
  }
}

void Cluster::apply_hint(std::uint32_t partition, const std::optional<protocol::LeaderHint>& hint,
                         const std::vector<protocol::Broker>& endpoints) {
  if (!hint || hint->leader_epoch <= leaders_.at(partition).leader_epoch) return;
  add_brokers(endpoints);
  if (brokers_.contains(hint->leader_id)) leaders_[partition] = *hint;
}

void Cluster::find_offsets(const std::vector<std::uint32_t>& partitions, std::int64_t timestamp,
                           const OffsetCallback& on_offset) {
  std::map<std::int32_t, std::set<std::int32_t>> partitions_by_leader;
  for (const auto partition : partitions)
    partitions_by_leader[get_leader(partition)].insert(partition);
  for (const auto& [leader, indexes] : partitions_by_leader) {
    auto on_done = [this, on_offset,
                    missing = indexes](const protocol::ListOffsetsResponse* response) mutable {
      if (response != nullptr && !response->topics.empty()) {
        for (const auto& answer : response->topics[0].partitions) {
          if (answer.error != protocol::kNoError) {
            report_error("ListOffsets", answer.error, fmt::format(" partition={}", answer.index));
          } else if (answer.offset >= 0 && missing.erase(answer.index) != 0) {
            on_offset(answer.index, answer.offset);
          }
        }
      }
      if (!missing.empty()) request_metadata();
      for (const std::int32_t index : missing) on_offset(index, std::nullopt);
    };
    protocol::ListOffsetsRequest request{.topics = {{.name = options_.topic}}};
    for (const std::int32_t index : indexes) {
      request.topics[0].partitions.push_back({.index = index, .timestamp = timestamp});
    }
    if (leader == kNoLeader) {
      on_done(nullptr);
    } else {
      get_connection(get_address(leader)).call_broker(request, std::move(on_done));
    }
  }
}

void Cluster::report_error(std::string_view api_name, protocol::KafkaError error,
                           std::string_view detail) {
  recorder_.get_sink().submit_error(
      fmt::format("{} failed with {} ({}): topic={:?}{}", api_name, protocol::get_error_name(error),
                  error, options_.topic, detail),
      !protocol::is_retriable(error));
}

}  // namespace vrlog::bench
