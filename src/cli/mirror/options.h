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
  // --follow keeps a standby current. It is off because the command then never exits by itself, and
  // only an exit status of 0 proves a complete copy. See journal/design/mirror.md.
  bool should_follow = false;
  // --renumber copies a source with gaps that the target cannot keep. It is off because it changes
  // offsets and adds a header; turn it on after a refusal that names it. See
  // journal/design/mirror.md.
  bool should_renumber = false;
  bool should_copy_settings = true;
  bool should_copy_groups = true;
  // --listed-groups lets a mirror succeed although the source may hide groups from its user. It is
  // off because the consumers of such a group would lose their offsets without an error. Turn it on
  // if the user can describe every group that matters. See journal/design/mirror-completeness.md.
  bool accepts_hidden_groups = false;
  // --keep-unverified-keys keeps the records that a copy retains beyond its source after a late
  // run. It is off because a deleted key could return without an error. Turn it on if the topic
  // gets no tombstones. See journal/bugs/bug-4261-tombstone-remedy-does-not-converge.md.
  bool accepts_unverified_keys = false;
  Duration sync_interval{};
  Duration timeout{};
};

std::vector<Option> make_mirror_options();
// Requires load_rdkafka.
Result<MirrorOptions> parse_mirror_options(const Arguments& arguments);

}  // namespace vrlog::cli
