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
  const auto encode_value = [&](const auto& value) { return format::encode_frame(value, version); };
  const auto has_newer_state = [&](const GroupReport& report) {
    return version < get_first_version(report.digest_state);
  };
  const ReportSet* reports = find_reports(message);
  const bool has_newer_volumes = reports != nullptr && !reports->node.volumes.empty() &&
                                 !has_feature(version, Feature::kVolumePositions);
  if (reports == nullptr ||
      (!has_newer_volumes && std::ranges::none_of(reports->groups, has_newer_state)))
    return std::visit(encode_value, message);
  Message converted = message;
  if (has_newer_volumes) find_reports(converted)->node.volumes.clear();
  for (GroupReport& report : find_reports(converted)->groups) {
    if (has_newer_state(report)) report.digest_state = DigestState::kPending;
  }
  return std::visit(encode_value, converted);
}

Result<Message> decode_message(const format::Frame& frame) {
  Message message;
  TRY(format::dispatch_frame<Message>(frame, [&](auto value) { message = std::move(value); }));
  return message;
}

}  // namespace vrlog::control
