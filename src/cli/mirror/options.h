#pragma once

#include <optional>
#include <set>

#include "cli/command.h"
#include "partition/compression.h"

namespace vrlog::cli {

using Properties = std::map<std::string, std::string>;

struct MirrorOptions {
  // The configuration of librdkafka.
  Properties source_properties;
  std::set<std::string> topics;
  // As in a shell. They select further topics of the source.
  std::vector<std::string> topic_patterns;
  // Empty means all groups.
  std::vector<std::string> groups;
  // Normalized topic settings that replace those of the source.
  Properties setting_overrides;
  std::optional<std::int64_t> replica_count;
  std::optional<partition::Compression> compression;
  std::size_t thread_count = 1;
  bool should_follow = false;
  bool should_renumber = false;
  bool should_copy_settings = true;
  bool should_copy_groups = true;
  bool accepts_hidden_groups = false;
  Duration sync_interval{};
  Duration timeout{};
};

std::vector<Option> make_mirror_options();
// Requires load_rdkafka.
Result<MirrorOptions> parse_mirror_options(const Arguments& arguments);

}  // namespace vrlog::cli
