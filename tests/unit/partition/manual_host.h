#pragma once

#include <deque>
#include <optional>

#include "partition/partition.h"
#include "vsr/protocol_entry.h"

namespace vrlog::partition {

inline constexpr GroupId kGroup{.topic = kFirstUserTopic, .partition = 3};

// A host with no replication. It queues proposals, and its owner decides their outcomes.
class ManualHost : public vsr::StateMachineHost {
 public:
  struct Proposal {
    format::EntryKind kind = format::EntryKind::kCommand;
    Buffer body;
    std::uint32_t offset_count = 0;
    vsr::ProposalCallback on_outcome;
  };

  bool can_propose() const override { return true; }
  void propose_command(Buffer body, std::uint32_t offset_count,
                       vsr::ProposalCallback on_outcome) override {
    proposals.push_back(
        {format::EntryKind::kCommand, std::move(body), offset_count, std::move(on_outcome)});
  }
  void confirm_leadership(vsr::ProposalCallback on_outcome) override {
    proposals.push_back({.kind = format::EntryKind::kBarrier, .on_outcome = std::move(on_outcome)});
  }
  void confirm_view(vsr::ProposalCallback on_outcome) override {
    confirm_leadership(std::move(on_outcome));
  }
  FormatVersion get_format_version() const override { return format_version; }
  LeaderEpoch get_leader_epoch() const override { return leader_epoch; }
  bool is_disk_full() const override { return is_full; }
  bool has_transfer_space() const override { return !is_full && !is_move_short_of_space; }
  bool is_sealed() const override { return has_seal; }
  bool has_current_settings() const override { return has_control_session; }
  void refuse_requests_in_flight() override { ++in_flight_refusal_count; }
  void report_fatal_error(const Error& error) override { fatal_error = error; }
  void request_checkpoint() override { is_checkpoint_requested = true; }
  void resume_applying() override { ++resume_count; }

  void propose_format(FormatVersion version) {
    proposals.push_back(
        {.kind = format::EntryKind::kSetFormat,
         .body = format::encode_value(version, format_version),
         .on_outcome = [this, version](vsr::Outcome) { format_version = version; }});
  }

  std::deque<Proposal> proposals;
  LeaderEpoch leader_epoch;
  FormatVersion format_version = format::kFormat1;
  bool is_full = false;
  bool is_move_short_of_space = false;
  bool has_seal = false;
  bool has_control_session = true;
  int in_flight_refusal_count = 0;
  bool is_checkpoint_requested = false;
  int resume_count = 0;
  std::optional<Error> fatal_error;
};

// Returns the entry that follows previous. A partition needs no frame or checksum.
inline format::Entry make_next_entry(const format::Entry& previous,
                                     const ManualHost::Proposal& proposal) {
  format::Entry entry;
  entry.op = previous.op + 1;
  entry.end_offset = previous.end_offset + proposal.offset_count;
  entry.kind = proposal.kind;
  entry.body = proposal.body;
  entry.version = previous.op == Op{} ? format::kFormat1 : vsr::get_next_format_version(previous);
  return entry;
}

}  // namespace vrlog::partition
