#include "control/messages.h"

namespace vrlog::control {
namespace {

// Returns null if message has no ReportSet. The result is const if message is.
auto* find_reports(auto& message) {
  auto* reply = std::get_if<CallReply>(&message);
  auto* reports = reply == nullptr ? nullptr : std::get_if<ReportSet>(&reply->body);
  if (auto* registration = std::get_if<Register>(&message)) reports = &registration->reports;
  if (auto* heartbeat = std::get_if<Heartbeat>(&message)) reports = &heartbeat->changes;
  return reports;
}

auto* find_failure(auto& message) {
  auto* reply = std::get_if<CallReply>(&message);
  return reply == nullptr ? nullptr : std::get_if<Failure>(&reply->body);
}

bool has_codes(const Message& message) {
  const Failure* failure = find_failure(message);
  if (failure != nullptr) return failure->cause != ErrorCause::kNone;
  const ReportSet* reports = find_reports(message);
  const auto has_loss = [](const GroupReport& report) { return !!report.first_lost_offset; };
  return reports != nullptr &&
         (!reports->problem_codes.empty() || std::ranges::any_of(reports->groups, has_loss));
}

Message remove_codes(Message message) {
  if (Failure* failure = find_failure(message)) failure->cause = ErrorCause::kNone;
  if (ReportSet* reports = find_reports(message)) {
    reports->problem_codes.clear();
    for (GroupReport& report : reports->groups) report.first_lost_offset.reset();
  }
  return message;
}

void derive_codes(Message& message) {
  if (Failure* failure = find_failure(message))
    failure->cause = format::decode_legacy_cause(failure->message);
  ReportSet* reports = find_reports(message);
  if (reports == nullptr) return;
  for (const auto& [group, reason] : reports->replica_problems) {
    const ReplicaProblem code = format::decode_legacy_problem(reason);
    if (code != ReplicaProblem::kOther) reports->problem_codes[group] = code;
  }
}

}  // namespace

std::string describe_duplicate_node(NodeId node, const io::Address& address) {
  return fmt::format(
      "node_id={} is in use by the running process at {}; stop that process or choose another "
      "node_id",
      node, address);
}

FormatVersion get_digest_state_version(const Message& message) {
  FormatVersion version = format::kFormat1;
  if (const ReportSet* reports = find_reports(message)) {
    for (const GroupReport& report : reports->groups)
      version = std::max(version, get_first_version(report.digest_state));
  }
  return version;
}

Buffer encode_message(const Message& message, FormatVersion version) {
  if (!has_feature(version, Feature::kFailureCodes) && has_codes(message))
    return encode_message(remove_codes(message), version);
  const auto encode_value = [&](const auto& value) { return format::encode_frame(value, version); };
  const auto has_newer_state = [&](const GroupReport& report) {
    return version < get_first_version(report.digest_state);
  };
  const ReportSet* reports = find_reports(message);
  const bool has_newer_volumes = reports != nullptr && !reports->node.volumes.empty() &&
                                 !has_feature(version, Feature::kVolumePositions);
  const bool has_newer_disks = reports != nullptr && !reports->node.disks.empty() &&
                               !has_feature(version, Feature::kDiskReports);
  const bool has_newer_load =
      reports != nullptr && reports->node.load && !has_feature(version, Feature::kFleetRolls);
  if (reports == nullptr || (!has_newer_volumes && !has_newer_disks && !has_newer_load &&
                             std::ranges::none_of(reports->groups, has_newer_state)))
    return std::visit(encode_value, message);
  Message converted = message;
  if (has_newer_volumes) find_reports(converted)->node.volumes.clear();
  if (has_newer_disks) find_reports(converted)->node.disks.clear();
  if (has_newer_load) find_reports(converted)->node.load.reset();
  for (GroupReport& report : find_reports(converted)->groups) {
    if (has_newer_state(report)) report.digest_state = DigestState::kPending;
  }
  return std::visit(encode_value, converted);
}

Result<Message> decode_message(const format::Frame& frame) {
  Message message;
  TRY(format::dispatch_frame<Message>(frame, [&](auto value) { message = std::move(value); }));
  if (!has_feature(frame.envelope.version, Feature::kFailureCodes)) derive_codes(message);
  return message;
}

}  // namespace vrlog::control
