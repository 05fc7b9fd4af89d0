#include "kafka/connection/call.h"

#include "kafka/connection/connection.h"
#include "kafka/protocol/requests.h"

namespace vrlog::kafka {

Call::Call(ServerContext& server_context, Connection& connection,
           protocol::RequestFrame request_frame)
    : context(server_context),
      frame(std::move(request_frame)),
      user_name(connection.get_session().sasl.user_name),
      connection_(&connection) {}

void Call::deactivate_call() {
  connection_ = nullptr;
  set_output_reservation(0);
  timer_.reset();
  timer_task_ = nullptr;
}

bool Call::is_client_connected() const { return is_active() && !connection_->has_peer_closed(); }

bool Call::check_cluster_right(Right right) const {
  if (has_right(right, ResourceKind::kCluster, "")) return true;
  ++context.statistics.denied_access_count;
  return false;
}

protocol::KafkaError Call::get_stale_error() const {
  using namespace protocol;
  const auto is_one_of = [this](const auto&... apis) {
    return ((frame.api_key == apis.key) || ...);
  };
  if (is_one_of(FetchRequest::kApi, ListOffsetsRequest::kApi, OffsetForLeaderEpochRequest::kApi,
                DescribeProducersRequest::kApi))
    return kNotLeaderOrFollower;
  if (is_one_of(OffsetCommitRequest::kApi, OffsetDeleteRequest::kApi,
                AddPartitionsToTxnRequest::kApi, TxnOffsetCommitRequest::kApi))
    return kCoordinatorLoadInProgress;
  return is_one_of(MetadataRequest::kApi) ? kLeaderNotAvailable : kRequestTimedOut;
}

void Call::start_timer(Duration delay, Task task) {
  if (!is_active()) return;
  timer_task_ = std::move(task);
  if (!timer_)
    timer_ = context.loop.create_timer([this] { std::exchange(timer_task_, nullptr)(); });
  timer_->start_timer(delay);
}

std::int32_t Call::get_throttle_time_ms() const {
  const ClientThrottle* throttle = is_active() ? connection_->get_throttle() : nullptr;
  return throttle != nullptr ? throttle->get_throttle_time_ms() : 0;
}

void Call::record_fetched_bytes(const std::vector<Buffer>& body) {
  if (!is_active() || connection_->get_throttle() == nullptr) return;
  std::size_t size = 0;
  for (const Buffer& chunk : body) size += chunk.size();
  connection_->get_throttle()->record_usage(QuotaKind::kConsumerByteRate,
                                            static_cast<double>(size));
}

void Call::send_frame(Bytes header, const std::vector<Buffer>& body) {
  if (!is_active()) return;
  std::uint32_t size = header.size();
  for (const Buffer& chunk : body) size += chunk.size();
  BufferBuilder prefix;
  protocol::Encoder(prefix, 0, false).write_value(size);
  prefix.append(header);
  Connection& connection = *connection_;
  deactivate_call();
  connection.finish_call(prefix.finish(), body);
}

}  // namespace vrlog::kafka
