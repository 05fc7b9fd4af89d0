#include "control/lineage.h"

#include <absl/strings/escaping.h>

#include "format/envelope.h"

namespace vrlog::control {
namespace {

constexpr std::size_t kMaxRetiredDiskCount = 1024;
constexpr std::size_t kMaxEndedBranchCount = 128;

}  // namespace

void Lineage::add_retired_disk(DiskId disk) {
  if (!is_disk_retired(disk)) retired_disks.push_back(disk);
  if (retired_disks.size() > kMaxRetiredDiskCount) retired_disks.erase(retired_disks.begin());
}

void Lineage::add_ended_branch(EndedBranch ended) {
  const auto known = std::ranges::find(ended_branches, ended.id, &EndedBranch::id);
  if (known != ended_branches.end()) {
    known->last_version = std::max(known->last_version, ended.last_version);
    return;
  }
  ended_branches.push_back(ended);
  if (ended_branches.size() <= kMaxEndedBranchCount) return;
  max_dropped_version = std::max(max_dropped_version, ended_branches.front().last_version);
  ended_branches.erase(ended_branches.begin());
}

void Lineage::add_topic_ids(TopicId first, TopicId end) {
  if (first < end) earlier_topic_ids[first] = std::max(earlier_topic_ids[first], end);
}

std::string encode_lineage(const Lineage& lineage) {
  return absl::Base64Escape(
      std::string(to_string_view(format::encode_value(lineage, format::kFormat1))));
}

Result<Lineage> decode_lineage(const TopicDefinition& control_topic) {
  const auto setting = control_topic.settings.find(kLineageSetting);
  if (setting == control_topic.settings.end()) return Lineage{};
  std::string bytes;
  if (!absl::Base64Unescape(setting->second, &bytes))
    return make_error(ErrorCode::kCorruption, "the setting {} is not Base64", kLineageSetting);
  BufferBuilder buffer;
  buffer.append(to_bytes(bytes));
  return format::decode_value<Lineage>(buffer.finish(), format::kFormat1);
}

}  // namespace vrlog::control
