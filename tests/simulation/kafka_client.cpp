#include "kafka_client.h"

#include "base/log.h"
#include "kafka/protocol/metadata.h"
#include "plan.h"

namespace vrlog::simulation {

KafkaClient::KafkaClient(ClientContext context)
    : context_(std::move(context)),
      timeout_(choose_value<Duration>(context_.random, {1s, 3s})),
      timer_(context_.loop.create_timer([this] {
        if (!stream_) {
          connect_to(context_.random.choose_element(context_.brokers));
          request_broker();
        } else if (!handlers_.empty()) {
          close_connection("the response timed out");
        }
      })) {
  timer_->start_timer({});
}

std::int32_t KafkaClient::get_partition() const {
  return static_cast<std::int32_t>(context_.history.get_group().partition);
}

bool KafkaClient::accept_result(std::string_view api_name, protocol::KafkaError error) {
  if (error == protocol::kNoError) {
    if (is_connected_) backoff_ = {};
    return true;
  }
  std::string reason = fmt::format("{} returned {}", api_name, protocol::get_error_name(error));
  CHECK(protocol::is_retriable(error), "host={} partition={}: {}, which is fatal to a client",
        host_, get_partition(), reason);
  close_connection(std::move(reason));
  return false;
}

void KafkaClient::request_broker() {
  protocol::MetadataRequest request;
  request.topics.emplace(1).back().name = kTopicName;
  send_request(request, [this](const protocol::MetadataResponse& response) {
    if (!accept_result("Metadata", response.topics.at(0).error)) return;
    const std::int32_t leader_id = response.topics[0].partitions.at(get_partition()).leader_id;
    const auto leader = std::ranges::find(response.brokers, leader_id, &protocol::Broker::node_id);
    if (leader == response.brokers.end()) return use_broker(std::nullopt);
    use_broker(io::Address{leader->host, static_cast<std::uint16_t>(leader->port)});
  });
}

void KafkaClient::use_broker(const std::optional<io::Address>& address) {
  // Staying on this broker models a client whose metadata is stale.
  if (address && address->host != host_ && context_.random.generate_bool(0.9)) connect_to(*address);
  is_connected_ = true;
  handle_connected();
}

void KafkaClient::connect_to(const io::Address& address) {
  ++generation_;
  host_ = address.host;
  stream_ = context_.loop.get_network().connect_to(address, io::StreamKind::kClient, *this);
}

void KafkaClient::close_connection(std::string reason) {
  last_failure_ = fmt::format("host={}: {}", host_, reason);
  log_debug("event=client_reconnects partition={} reason={:?}", get_partition(), last_failure_);
  ++generation_;
  stream_.reset();
  handlers_.clear();
  is_connected_ = false;
  backoff_ = std::min<Duration>((3 * backoff_) + 5ms, 1s);
  timer_->start_timer(context_.random.generate_duration({}, backoff_));
}

std::size_t KafkaClient::handle_input(Bytes input) {
  std::size_t position = 0;
  for (const std::uint64_t generation = generation_; generation == generation_;) {
    const std::optional<std::size_t> size = protocol::peek_frame_size(input.subspan(position));
    if (!size || *size > input.size() - position) break;
    CHECK(!handlers_.empty(), "host={} sent a response to no request", host_);
    auto handler = std::move(handlers_.front());
    handlers_.pop_front();
    if (!handlers_.empty()) timer_->start_timer(timeout_);
    handler(Buffer::copy_from(input.subspan(position, *size)));
    position += *size;
  }
  return position;
}

}  // namespace vrlog::simulation
