#include "node/health/peer_health.h"

namespace vrlog::node {
namespace {

// In intervals. The reports of a slow node arrive irregularly.
constexpr int kReportLifetime = 7;
constexpr int kSlowStateLifetime = 100;
// A busy connection repairs a loss within a round trip, but a client's connection can wait for
// Linux's minimum retransmission timeout. A loss of 2% equals the default slow_node_threshold.
constexpr Duration kDelayPerLossPercent = 10ms;
constexpr Duration kMaxLossDelay = 200ms;

}  // namespace

void PeerHealth::record_report(const net::PeerIdentity& sender, net::Lane lane, HealthReport report,
                               MonotonicTime now) {
  if (sender.process_id != process_id_) {
    const PeerHealth previous = std::exchange(*this, PeerHealth(interval_));
    process_id_ = sender.process_id;
    address_ = sender.advertised_address;
    if (address_ == previous.address_) base_round_trip_ = previous.base_round_trip_;
  }
  receive_time_ = now;
  if (lane == net::Lane::kReplication) {
    const std::int64_t now_us = now.time_since_epoch() / 1us;
    replication_receive_time_ = now;
    if (std::exchange(was_echoed_, false)) echo_offset_us_ = report.send_time_us - now_us;
    if (report.echo_time_us) {
      if (std::exchange(was_sampled_, false)) round_trip_.reset();
      round_trip_ =
          std::max<Duration>(round_trip_.value_or(0s), (now_us - *report.echo_time_us) * 1us);
    }
  }
  if (report_ && report.send_time_us < report_->send_time_us) return;
  std::string().swap(report.padding);
  report_ = std::move(report);
}

void PeerHealth::sample_segments(io::SegmentCounts counts) {
  const io::SegmentCounts previous = std::exchange(segment_counts_, counts);
  const std::int64_t sent_count = std::int64_t{counts.sent_count} - previous.sent_count;
  const std::int64_t retransmitted_count =
      std::int64_t{counts.retransmitted_count} - previous.retransmitted_count;
  // A new connection restarts the counters.
  retransmitted_percent_ =
      sent_count <= 0 ? 0
                      : std::clamp<std::int64_t>(100 * retransmitted_count / sent_count, 0, 100);
}

void PeerHealth::sample_round_trip(MonotonicTime now) {
  was_sampled_ = true;
  // Silence is a failure, which must not make the peer slow when it ends.
  if (find_report(now) == nullptr && get_slow_resource(now) == SlowResource::kNone) {
    round_trip_.reset();
    round_trips_ = loss_delays_ = {};
    latest_sample_ = {};
    delay_.reset();
  }
  if (!round_trip_) return;
  latest_sample_ = std::max(*round_trip_, now - replication_receive_time_ - interval_);
  round_trips_.add_sample(latest_sample_);
  loss_delays_.add_sample(std::min(
      kMaxLossDelay, kDelayPerLossPercent *
                         std::max(retransmitted_percent_, report_.value().retransmitted_percent)));
  const std::optional<Duration> latency = round_trips_.get_latency();
  if (!latency) return;
  base_round_trip_ = std::min(base_round_trip_.value_or(*latency), *latency);
  // The jitter of a link grows with its length.
  delay_ = std::max(*latency - (*base_round_trip_ * 3 / 2), loss_delays_.get_latency().value());
}

void PeerHealth::add_echo(HealthReport& report, MonotonicTime now) {
  was_echoed_ = true;
  report.receiver_process_id = process_id_;
  report.retransmitted_percent = retransmitted_percent_;
  if (echo_offset_us_) report.echo_time_us = (now.time_since_epoch() / 1us) + *echo_offset_us_;
}

const HealthReport* PeerHealth::find_report(MonotonicTime now) const {
  return report_ && now < receive_time_ + kReportLifetime * interval_ ? &*report_ : nullptr;
}

SlowResource PeerHealth::get_slow_resource(MonotonicTime now) const {
  return report_ && now < receive_time_ + kSlowStateLifetime * interval_ ? report_->slow_resource
                                                                         : SlowResource::kNone;
}

}  // namespace vrlog::node
