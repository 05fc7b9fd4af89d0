#pragma once

#include "node/health/latency_window.h"
#include "node/health/messages.h"

namespace vrlog::node {

// One peer's latest HealthReport, and the round trips to it on the replication lane.
class PeerHealth {
 public:
  explicit PeerHealth(Duration interval) : interval_(interval) {}

  void record_report(const net::PeerIdentity& sender, net::Lane lane, HealthReport report,
                     MonotonicTime now);
  // Call it once in each interval.
  void sample_round_trip(MonotonicTime now);
  // Sets receiver_process_id and echo_time_us.
  void add_echo(HealthReport& report, MonotonicTime now);

  // Returns null if the peer is silent.
  const HealthReport* find_report(MonotonicTime now) const;
  SlowResource get_slow_resource(MonotonicTime now) const;
  // The part of the round trip time that the distance to the peer does not explain.
  std::optional<Duration> get_delay() const { return delay_; }
  // Whether reports wait behind other frames of the replication lane.
  bool is_backlogged() const { return latest_sample_ > base_round_trip_.value_or(0s) + interval_; }

 private:
  Duration interval_;
  net::ProcessId process_id_;
  io::Address address_;
  std::optional<HealthReport> report_;
  // Of the latest report on any lane, and on the replication lane.
  MonotonicTime receive_time_;
  MonotonicTime replication_receive_time_;
  // send_time_us minus the local time of arrival, of the most delayed report since the last echo.
  std::optional<std::int64_t> echo_offset_us_;
  bool was_echoed_ = true;
  // The longest one since the last sample.
  std::optional<Duration> round_trip_;
  bool was_sampled_ = true;
  Duration latest_sample_{};
  LatencyWindow round_trips_;
  // The lowest latency of round_trips_ at address_.
  std::optional<Duration> base_round_trip_;
  std::optional<Duration> delay_;
};

}  // namespace vrlog::node
