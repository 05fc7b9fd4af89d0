#pragma once

#include <array>

#include "environment/machine.h"

namespace vrlog::environment {

// A fault that makes a machine slow without stopping it. Restoring its options ends it.
struct GrayFailure {
  const char* name;
  void (*change_options)(MachineOptions&);
};

inline constexpr GrayFailure kLimitedLink{
    "limited_link", [](MachineOptions& options) { options.link_bytes_per_second = 1'250'000; }};
inline constexpr GrayFailure kDelayedLink{
    "delayed_link", [](MachineOptions& options) { options.link_delay = {{50ms, 50ms}}; }};
// A lost segment arrives after up to Linux's minimum retransmission timeout.
inline constexpr GrayFailure kLossyLink{
    "lossy_link", [](MachineOptions& options) {
      options.link_delay = {{.spike_probability = 0.1, .spike_max = 200ms}};
    }};
inline constexpr GrayFailure kSlowDisk{
    "slow_disk", [](MachineOptions& options) { options.disk_latency = {33ms, 33ms}; }};
inline constexpr GrayFailure kSlowProcessor{
    "slow_processor", [](MachineOptions& options) { options.iteration_time = {95ms, 95ms}; }};

inline constexpr std::array kGrayFailures{kLimitedLink, kDelayedLink, kLossyLink, kSlowDisk,
                                          kSlowProcessor};

}  // namespace vrlog::environment
