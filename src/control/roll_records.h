#pragma once

#include <cstdint>
#include <string>

#include "control/metadata_version.h"
#include "format/schema.h"
#include "net/identity.h"

// The replicated state of `vrlog upgrade start`. See docs/internals/control-plane.md.
namespace vrlog::control {

BOOST_DEFINE_FIXED_ENUM_CLASS(RollPhase, std::uint8_t, kChecking, kCanary, kSoaking, kRolling,
                              kComplete, kRefused, kAborted)

// The latest roll. It stays after its end, for its status and for a roll-back.
struct FleetRoll {
  // The metadata version that started the roll.
  MetadataVersion id;
  // A directory in the release directory of each node.
  std::string release;
  // Set for a roll-back, which returns each node that this roll has started to its previous binary.
  MetadataVersion undone_roll_id;
  RollPhase phase = RollPhase::kChecking;
  // The next four are on the roll's own clock, which stands still during a pause and while a node
  // that is due cannot start. A duration of 0 means no pacing.
  std::uint64_t duration_ms = 0;
  std::uint64_t soak_ms = 0;
  std::uint64_t elapsed_ms = 0;
  std::uint64_t next_start_ms = 0;
  // False if digests differed at the start. The permits then admit only a rollback.
  bool compares_digests = true;
  // Whether worse latency or errors of the upgraded nodes pause the roll.
  bool compares_service = true;
  // RollState::pause_reason comes from this roll, and ends with it.
  bool has_paused_itself = false;

  bool operator==(const FleetRoll&) const = default;
  bool is_active() const { return phase <= RollPhase::kRolling; }
  bool is_roll_back() const { return undone_roll_id != MetadataVersion{}; }

  static void visit_fields(auto& self, auto& field) {
    field("id", self.id);
    field("release", self.release);
    field("undone_roll_id", self.undone_roll_id);
    field("phase", self.phase);
    field("duration_ms", self.duration_ms);
    field("soak_ms", self.soak_ms);
    field("elapsed_ms", self.elapsed_ms);
    field("next_start_ms", self.next_start_ms);
    field("compares_digests", self.compares_digests);
    field("compares_service", self.compares_service);
    field("has_paused_itself", self.has_paused_itself);
  }
};

// The appends of one node's clients during its last sample.
struct ServiceSample {
  std::uint32_t acknowledged_count = 0;
  std::uint32_t refused_count = 0;
  std::uint32_t p99_us = 0;

  bool operator==(const ServiceSample&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("acknowledged_count", self.acknowledged_count);
    field("refused_count", self.refused_count);
    field("p99_us", self.p99_us);
  }
};

BOOST_DEFINE_FIXED_ENUM_CLASS(StepState, std::uint8_t, kUnchecked, kChecked, kUpgrading, kUpgraded)

// The part of one node in a roll.
struct RollStep {
  MetadataVersion roll_id;
  StepState state = StepState::kUnchecked;
  // Why the node cannot run the roll's binary. Only with kUnchecked.
  std::string problem;
  // Of that binary. It can differ between the architectures of a fleet.
  std::string build_id;
  // The build that "<binary_link>.previous" leads to. A passed check sets it.
  std::string previous_build_id;
  // With kUpgrading, the process that was told to. With kUpgraded, the last one that the roll has
  // seen; another one means a crash, unless is_restart_expected. A roll-back takes only the steps
  // that have one.
  net::ProcessId process_id;
  bool is_restart_expected = false;
  // From just before the upgrade.
  ServiceSample baseline;

  bool operator==(const RollStep&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("roll_id", self.roll_id);
    field("state", self.state);
    field("problem", self.problem);
    field("build_id", self.build_id);
    field("previous_build_id", self.previous_build_id);
    field("process_id", self.process_id);
    field("is_restart_expected", self.is_restart_expected);
    field("baseline", self.baseline);
  }
};

}  // namespace vrlog::control
