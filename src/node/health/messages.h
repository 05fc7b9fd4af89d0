#pragma once

#include <optional>

#include "format/envelope.h"
#include "format/features.h"
#include "net/identity.h"

namespace vrlog::node {

// Why a node has declared itself slow.
BOOST_DEFINE_FIXED_ENUM_CLASS(SlowResource, std::uint8_t, kNone, kProcessor, kNetwork, kDisk)

// Accompanies the heartbeats of shard 0. All of it is soft state.
struct HealthReport {
  static constexpr format::FrameType kFrameType{0x0710};
  static constexpr FormatVersion kFirstVersion = get_first_version(Feature::kHealthReports);

  // On the sender's monotonic clock.
  std::int64_t send_time_us = 0;
  // The process that the next two fields are meant for.
  net::ProcessId receiver_process_id;
  // The send_time_us of one of its reports, plus the time for which the sender has held that one.
  std::optional<std::int64_t> echo_time_us;
  // The sender's round trips to it are delayed far more than those to a majority.
  bool is_receiver_delayed = false;
  std::optional<std::uint32_t> disk_latency_us;
  std::optional<std::uint32_t> timer_latency_us;
  std::uint64_t bytes_per_second = 0;
  SlowResource slow_resource = SlowResource::kNone;
  // Tests the bandwidth of a slow node before it leads again.
  std::string padding;

  static void visit_fields(auto& self, auto& field) {
    field("send_time_us", self.send_time_us);
    field("receiver_process_id", self.receiver_process_id);
    field("echo_time_us", self.echo_time_us);
    field("is_receiver_delayed", self.is_receiver_delayed);
    field("disk_latency_us", self.disk_latency_us);
    field("timer_latency_us", self.timer_latency_us);
    field("bytes_per_second", self.bytes_per_second);
    field("slow_resource", self.slow_resource);
    field("padding", self.padding);
  }
};

}  // namespace vrlog::node
