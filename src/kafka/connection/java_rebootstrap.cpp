#include "kafka/connection/java_rebootstrap.h"

#include "kafka/protocol/frame.h"
#include "kafka/protocol/metadata.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// Java repeats a Metadata request after retry.backoff.ms, by default at most 120 ms.
constexpr Duration kHoldTimeout = 200ms;
constexpr std::size_t kApiKeyEnd = kSizePrefixLength + sizeof(std::int16_t);

std::int16_t peek_api_key(Bytes frame) {
  return boost::endian::load_big_s16(&frame[kSizePrefixLength]);
}

}  // namespace

std::vector<Broker> list_rebootstrap_brokers(const ServerContext& context) {
  Broker broker = to_protocol_broker(*context.backend.find_broker(context.options.node_id));
  std::vector brokers{broker};
  for (const NodeId node : context.migration.get_avoided_nodes()) {
    broker.node_id = static_cast<std::int32_t>(node.value);
    brokers.push_back(broker);
  }
  return brokers;
}

JavaRebootstrap::JavaRebootstrap(ServerContext& context, BootstrapClient client)
    : context_(context), client_(std::move(client)) {
  client_.is_connected = true;
}

bool JavaRebootstrap::poll_bootstrap_connection() {
  if (stage_ == Stage::kConnecting && context_.migration.take_bootstrap_client(client_))
    stage_ = Stage::kRefusing;
  return stage_ != Stage::kConnecting;
}

bool JavaRebootstrap::should_hold_request(Bytes input, std::size_t frame_size) {
  if (!poll_bootstrap_connection() || stage_ != Stage::kRefusing || frame_size < kApiKeyEnd ||
      peek_api_key(input) != ProduceRequest::kApi.key) {
    return false;
  }
  if (input.size() < frame_size + kApiKeyEnd) {
    hold_time_ = hold_time_.value_or(context_.get_coarse_time());
    return true;
  }
  hold_time_.reset();
  if (peek_api_key(input.subspan(frame_size)) == MetadataRequest::kApi.key)
    stage_ = Stage::kListedByProduce;
  return false;
}

bool JavaRebootstrap::expire_held_request() {
  if (!hold_time_ || context_.get_coarse_time() < *hold_time_ + kHoldTimeout) return false;
  hold_time_.reset();
  stage_ = Stage::kHoldExpired;
  return true;
}

bool JavaRebootstrap::claim_node_listing() {
  if (stage_ >= Stage::kListedByProduce) return false;
  stage_ = Stage::kListedByMetadata;
  return true;
}

}  // namespace vrlog::kafka
