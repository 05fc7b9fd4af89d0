#include "node/health/peer_health.h"

namespace vrlog::node {
namespace {

// In intervals. The reports of a slow node arrive irregularly.
constexpr int kReportLifetime = 7;
constexpr int kSlowStateLifetime = 100;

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

void PeerHealth::sample_round_trip(MonotonicTime now) {
  was_sampled_ = true;
  // Silence is a failure, which must not make the peer slow when it ends.
  if (find_report(now) == nullptr && get_slow_resource(now) == SlowResource::kNone) {
    round_trip_.reset();
    round_trips_ = {};
    latest_sample_ = {};
    delay_.reset();
  }
  if (!round_trip_) return;
  latest_sample_ = std::max(*round_trip_, now - replication_receive_time_ - interval_);
  round_trips_.add_sample(latest_sample_);
  const std::optional<Duration> latency = round_trips_.get_latency();
  if (!latency) return;
  base_round_trip_ = std::min(base_round_trip_.value_or(*latency), *latency);
  // The jitter of a link grows with its length.
  delay_ = std::max(*latency - (*base_round_trip_ * 3 / 2), Duration{});
}

void PeerHealth::add_echo(HealthReport& report, MonotonicTime now) {
  was_echoed_ = true;
  report.receiver_process_id = process_id_;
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
