#include "control/primary/state_machine.h"

#include "control/metadata_format.h"
#include "vsr/protocol_entry.h"

namespace vrlog::control {
namespace {

constexpr std::size_t kHistoryFactor = 4;
constexpr std::size_t kMinHistoryRecordCount = 256;
// It covers the creation of the largest topic, which is thus broadcast as deltas.
constexpr std::size_t kMaxHistoryRecordCount = 32'768;

std::size_t count_records(const MetadataDelta& delta) {
  return 1 + delta.nodes.size() + delta.topics.size() + delta.assignments.size() +
         delta.users.size();
}

// The result is exact only below max_count.
std::size_t count_records(const ClusterMetadata& metadata, std::size_t max_count) {
  std::size_t record_count = metadata.nodes.size() + metadata.topics.size() + metadata.users.size();
  for (const auto& [id, topic] : metadata.topics) {
    if (record_count >= max_count) break;
    record_count += topic->partitions.size();
  }
  return record_count;
}

// The history covers a few changes of every record. A node that lacks more gets a snapshot, which
// is smaller.
std::size_t compute_history_limit(const ClusterMetadata& metadata) {
  const std::size_t record_count = count_records(metadata, kMaxHistoryRecordCount / kHistoryFactor);
  return std::clamp(kHistoryFactor * record_count, kMinHistoryRecordCount, kMaxHistoryRecordCount);
}

// It shares the immutable records of the metadata.
class FrozenControlState final : public vsr::FrozenState {
 public:
  explicit FrozenControlState(const ControlState& state)
      : metadata_(state.get_metadata()), witnesses_(state.get_witnesses()) {}

  vsr::StateGeneration get_generation() const override { return {}; }
  bool can_encode_delta(vsr::StateGeneration /*parent*/) const override { return false; }
  Buffer encode_snapshot(FormatVersion version, vsr::StateGeneration /*parent*/) const override {
    Command command{.witnesses = witnesses_};
    command.deltas.push_back(metadata_.make_snapshot());
    return format::encode_value(command, version);
  }

 private:
  ClusterMetadata metadata_;
  decltype(Command::witnesses) witnesses_;
};

}  // namespace

Result<> ControlState::apply_command(Command command) {
  for (MetadataDelta& delta : command.deltas) {
    const FormatVersion previous_format = metadata_.get_format_version();
    TRY(metadata_.apply_delta(delta));
    if (metadata_.get_format_version() < previous_format)
      last_unreverted_version_ = delta.version - 1;
    // The delta of a revert is itself sent at the lower format version.
    clear_newer_fields(delta, metadata_.get_format_version());
    history_record_count_ += count_records(delta);
    history_.push_back(std::move(delta));
  }
  const std::size_t max_record_count = compute_history_limit(metadata_);
  while (history_.size() > 1 && history_record_count_ > max_record_count) {
    history_record_count_ -= count_records(history_.front());
    history_.pop_front();
  }
  for (auto& [node, witness] : command.witnesses) witnesses_[node] = std::move(witness);
  return {};
}

void ControlState::clear_newer_witnesses(FormatVersion version) {
  if (has_feature(version, Feature::kVolumePositions)) return;
  for (auto& [node, witness] : witnesses_) witness.volumes.clear();
}

std::vector<MetadataDelta> ControlState::list_deltas(MetadataVersion version) const {
  if (version >= metadata_.version) return {};
  const std::uint64_t delta_count = metadata_.version - version;
  // The deltas from before a revert can have fields that the present format version lacks.
  const MetadataVersion min_version =
      std::max({MetadataVersion{1}, metadata_.lineage->merge_version, last_unreverted_version_});
  if (version < min_version || delta_count > history_.size()) return {metadata_.make_snapshot()};
  return {history_.end() - static_cast<std::ptrdiff_t>(delta_count), history_.end()};
}

Result<> ControlStateMachine::apply_entry(const format::Entry& entry) {
  if (entry.kind == format::EntryKind::kSetFormat)
    state_.clear_newer_witnesses(vsr::get_next_format_version(entry));
  if (entry.kind != format::EntryKind::kCommand) return {};
  return state_.apply_command(TRY(format::decode_value<Command>(entry.body, entry.version)));
}

Buffer ControlStateMachine::save_snapshot(FormatVersion version) const {
  return FrozenControlState(state_).encode_snapshot(version, {});
}

std::shared_ptr<const vsr::FrozenState> ControlStateMachine::freeze_state() {
  return std::make_shared<FrozenControlState>(state_);
}

std::size_t ControlStateMachine::estimate_snapshot_size(FormatVersion /*version*/) const {
  // That of an assignment with three members.
  constexpr std::size_t kRecordSize = 80;
  return kRecordSize * count_records(state_.get_metadata(), SIZE_MAX);
}

Result<> ControlStateMachine::load_snapshot(const Buffer& snapshot, FormatVersion version) {
  ControlState state;
  TRY(state.apply_command(TRY(format::decode_value<Command>(snapshot, version))));
  state_ = std::move(state);
  return {};
}

void ControlStateMachine::start_leading() {
  is_leading_ = true;
  listener_.start_primary(state_, host_);
}

void ControlStateMachine::stop_leading() {
  if (std::exchange(is_leading_, false)) listener_.stop_primary();
}

void ControlStateMachine::handle_request(vsr::Request /*request*/, vsr::ReplyCallback on_reply) {
  on_reply({});
}

}  // namespace vrlog::control
