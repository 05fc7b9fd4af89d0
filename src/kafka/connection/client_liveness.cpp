#include "kafka/connection/client_liveness.h"

#include "base/probe.h"
#include "kafka/connection/connection.h"

namespace vrlog::kafka {
namespace {

// TCP's shortest retransmission timeout. A client does not give up a request in less time.
constexpr Duration kMinAbandonmentDelay = 200ms;
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 20ms;
constexpr Duration kProbeTimeout = 10s;

}  // namespace

bool ClientLiveness::has_client_left() {
  const MonotonicTime now = context_.get_coarse_time();
  if (!has_left_ && std::exchange(close_check_time_, now) != now)
    has_left_ = connection_.has_peer_closed();
  return has_left_;
}

ClientLiveness::Verdict ClientLiveness::check_client() {
  const vsr::Arrival arrival = connection_.make_arrival();
  const MonotonicTime now = arrival.receive_time;
  const MonotonicTime start_time =
      connected_time_.value_or(MonotonicTime(*connection_.get_session().connect_time_ms * 1ms));
  const Duration delay =
      connected_time_ ? std::max(arrival.silence.get_duration(), arrival.backlog.get_duration())
                      : now - contact_time_;
  if (delay >= kMinAbandonmentDelay) {
    if (has_client_left()) return Verdict::kLeft;
    const ProducerArrivals& arrivals = *context_.options.producer_arrivals;
    if (arrivals.get_arrival_time(connection_.get_identity().hash) > start_time) {
      // Frequent new connections of one client ID must not limit a saturated producer.
      return probe_time_ < now - kMinAbandonmentDelay ? Verdict::kNeedsProbe : Verdict::kConnected;
    }
  }
  record_connected(now);
  return Verdict::kConnected;
}

void ClientLiveness::record_connected(MonotonicTime time) {
  if (!std::exchange(connected_time_, time))
    context_.options.producer_arrivals->record_arrival(connection_.get_identity().hash, time);
}

void ClientLiveness::start_probe(Function<void(bool)> on_done, bool has_output) {
  hit_probe<"kafka.client_probed">();
  has_probe_output_ = has_output;
  probe_time_ = context_.get_coarse_time();
  on_probe_done_ = std::move(on_done);
  if (!timer_) timer_ = context_.loop.create_timer([this] { poll_probe(); });
  timer_->start_timer(kMinPollInterval);
}

void ClientLiveness::cancel_probe() {
  on_probe_done_ = nullptr;
  if (timer_) timer_->cancel_timer();
}

void ClientLiveness::poll_probe() {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const bool is_delivered = has_probe_output_ && connection_.measure_undelivered_size() == 0;
  // A reset also empties the socket, so this check comes second.
  has_left_ = has_left_ || connection_.has_peer_closed();
  if (!is_delivered && !has_left_ && (!has_probe_output_ || now - probe_time_ < kProbeTimeout))
    return timer_->start_timer(
        std::clamp((now - probe_time_) / 4, kMinPollInterval, kMaxPollInterval));
  const bool is_connected = is_delivered && !has_left_;
  if (is_connected) record_connected(std::exchange(probe_time_, now));
  std::exchange(on_probe_done_, nullptr)(is_connected);
}

}  // namespace vrlog::kafka
