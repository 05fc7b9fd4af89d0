#include "cli/mirror/copy_progress.h"

#include "base/checksum.h"

namespace vrlog::cli {
namespace {

constexpr std::string_view kCopiedOffsetsPrefix = "vrlog-mirror.commits.";

void visit_fields(auto& progress, auto visit_field) {
  visit_field("source_cluster_id", progress.source_cluster_id);
  visit_field("source_topic_id", progress.source_topic_id);
  visit_field("promotion_count", progress.promotion_count);
  visit_field("first_source_offset", progress.first_source_offset);
  visit_field("target_end", progress.target_end);
  visit_field("source_offset", progress.source_offset);
  visit_field("first_renumbered_offset", progress.first_renumbered_offset);
  visit_field("last_gap_offset", progress.last_gap_offset);
  visit_field("followed_retention_keys", progress.followed_retention_keys);
  visit_field("unverified_end", progress.unverified_end);
}

// Throws Json::exception.
CopyProgress parse_progress(const Commit& commit) {
  const Json json = Json::parse(commit.metadata);
  // Release 1.4.0 stores only this, and only with --renumber.
  if (json.is_number_unsigned())
    return {.target_end = commit.offset, .source_offset = json, .first_renumbered_offset = 0};
  CopyProgress progress;
  visit_fields(progress, [&](const char* key, auto& value) {
    if constexpr (!requires { value.emplace(); }) {
      json.at(key).get_to(value);
    } else if (json.contains(key)) {
      json.at(key).get_to(value.emplace());
    }
  });
  if (json.contains("anchor"))
    progress.anchor = {json["anchor"].at(0), Checksum{json["anchor"].at(1).get<std::uint64_t>()}};
  progress.has_history = json.value("has_history", false);
  progress.was_compacted = json.value("was_compacted", false);
  if (json.contains("tombstone_check")) {
    const Json& check = json.at("tombstone_check");
    progress.tombstone_check = {check.at(0), check.at(1), check.at(2)};
    if (check.size() > 3) check.at(3).get_to(progress.tombstone_check.inherited_end.emplace());
  }
  return progress;
}

// Returns an array, which is empty if the partition has no result of encode_copied_offsets.
Json parse_copied_offsets(const GroupCommits& copied_offsets, const PartitionId& id) {
  if (!copied_offsets.contains(id)) return Json::array();
  const Json elements =
      Json::parse(copied_offsets.at(id).metadata, nullptr, /*allow_exceptions=*/false);
  return elements.is_array() ? elements : Json::array();
}

}  // namespace

Commit make_mirror_commit(const Json& metadata) {
  // No partition passes it, so the group never has a lag. A double holds it exactly.
  constexpr std::int64_t kOffset = (std::int64_t{1} << 53U) - 1;
  return {kOffset, metadata.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

GroupCommits encode_progress(const ProgressMap& progress) {
  GroupCommits commits;
  for (const auto& [id, entry] : progress) {
    Json json;
    visit_fields(entry, [&](const char* key, const auto& value) {
      if constexpr (!requires { value.has_value(); }) {
        json[key] = value;
      } else if (value) {
        json[key] = *value;
      }
    });
    if (entry.anchor) json["anchor"] = {entry.anchor->source_offset, entry.anchor->checksum.value};
    json["has_history"] = entry.has_history;
    json["was_compacted"] = entry.was_compacted;
    const TombstoneCheck& check = entry.tombstone_check;
    json["tombstone_check"] = {check.time_ms, check.source_offset, check.retention_ms};
    if (check.inherited_end) json["tombstone_check"].push_back(*check.inherited_end);
    node::store_mirror_lag(entry.lag, json);
    commits[id] = make_mirror_commit(json);
  }
  return commits;
}

ProgressMap decode_progress(const GroupCommits& commits) {
  ProgressMap progress;
  for (const auto& [id, commit] : commits) {
    try {
      progress.emplace(id, parse_progress(commit));
    } catch (const Json::exception&) {
      continue;
    }
  }
  return progress;
}

GroupCommits remove_final_lags(const GroupCommits& commits) {
  GroupCommits changed_commits;
  for (const auto& [id, commit] : commits) {
    Json json = Json::parse(commit.metadata, nullptr, /*allow_exceptions=*/false);
    const std::optional<node::MirrorLag> lag = node::load_mirror_lag(json);
    if (!lag || lag->expiry_time) continue;
    node::erase_mirror_lag(json);
    changed_commits[id] = make_mirror_commit(json);
  }
  return changed_commits;
}

std::string make_copied_offsets_group(std::string_view group) {
  // A checksum keeps the name within the size limit of a group ID.
  return fmt::format("{}{:016x}", kCopiedOffsetsPrefix, compute_checksum(to_bytes(group)).value);
}

Commit encode_copied_offsets(const std::vector<std::int64_t>& offsets,
                             const std::optional<std::string>& source_topic_id) {
  Json elements = offsets;
  if (source_topic_id) elements.push_back(*source_topic_id);
  return make_mirror_commit(elements);
}

bool has_copied_offset(const GroupCommits& copied_offsets, const PartitionId& id,
                       std::int64_t offset) {
  const Json elements = parse_copied_offsets(copied_offsets, id);
  return std::find(elements.begin(), elements.end(), offset) != elements.end();
}

std::optional<std::string> find_copied_topic_id(const GroupCommits& copied_offsets,
                                                const PartitionId& id) {
  const Json elements = parse_copied_offsets(copied_offsets, id);
  if (elements.empty() || !elements.back().is_string()) return std::nullopt;
  return elements.back().get<std::string>();
}

bool is_mirror_group(std::string_view group) {
  return group == kPositionGroup || group.starts_with(kCopiedOffsetsPrefix);
}

}  // namespace vrlog::cli
