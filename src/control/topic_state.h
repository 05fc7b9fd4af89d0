#pragma once

#include <array>
#include <boost/describe/enum.hpp>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "control/metadata_version.h"
#include "control/topic_settings.h"

// What the control plane records about a topic, apart from its name, settings and assignments.
namespace vrlog::control {

inline constexpr std::array kRetentionKeys{"retention.bytes", "retention.ms"};

// See journal/design/reversible-deletion.md.
struct TopicDeletion {
  // The metadata version that deleted the topic.
  std::uint64_t version = 0;
  // The time until the purge, as last committed. At zero the topic cannot be restored.
  std::int64_t remaining_ms = 0;
  // The nodes that may not know of the deletion. The other replicas send them no vote.
  std::set<NodeId> fenced_nodes;
  // No group of the topic can serve a client, so its name may be reused.
  bool has_stopped = false;
  // The highest known one of its partitions, as last committed. Release 1.4 stored none.
  std::optional<LeaderEpoch> leader_epoch;

  std::chrono::milliseconds get_remaining_time() const {
    return std::chrono::milliseconds(remaining_ms);
  }
  LeaderEpoch get_leader_epoch() const { return leader_epoch.value_or(LeaderEpoch{}); }
  bool is_purged() const { return remaining_ms <= 0; }
  bool operator==(const TopicDeletion&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("version", self.version);
    field("remaining_ms", self.remaining_ms);
    field("fenced_nodes", self.fenced_nodes);
    field("has_stopped", self.has_stopped);
    field("leader_epoch", self.leader_epoch);
  }
};

// Who may append to a topic.
// kNone: producers. A mirror may take over the topic while it has never held a record.
// kTarget: only a mirror.
// kPromoted: only producers.
BOOST_DEFINE_FIXED_ENUM_CLASS(MirrorState, std::uint8_t, kNone, kTarget, kPromoted)

std::string_view get_mirror_state_name(MirrorState state);

// It bounds the size of the definition of kControlTopic, which is never split.
inline constexpr std::size_t kMaxReleasedNameCount = 256;

struct TopicState {
  // Set from `topic delete` until the topic leaves the metadata. Clients do not see such a topic.
  std::optional<TopicDeletion> deletion;
  // The members of each group that a merge of two histories has replaced by another with its ID.
  std::set<Incarnation> displaced_replicas;
  // Another topic has had this topic's name while it was deleted.
  bool has_shared_name = false;
  // Such a topic may have used the same leader epochs, since this one was last deleted.
  bool has_shared_epochs = false;
  // The name that the topic had before its last rename.
  std::optional<std::string> previous_name;
  // The limits that stay in force while a shorter retention is delayed.
  std::optional<std::int64_t> previous_retention_bytes;
  std::optional<std::int64_t> previous_retention_ms;
  // cleanup.policy has gained compact, and that change can still be undone.
  bool is_compaction_delayed = false;

  // Change it with set_mirror_state.
  MirrorState mirror_state = MirrorState::kNone;
  // While it is unchanged, only mirrors have appended to a target.
  std::uint64_t promotion_count = 0;
  // The metadata version that changed mirror_state, until every running node has confirmed it.
  std::optional<MetadataVersion> mirror_change_version;
  // The metadata version that announced more partitions. See control/policy/topic_growth.h.
  std::optional<MetadataVersion> growth_version;

  // Only kControlTopic has the remaining fields.
  // The CRC-32C of each name that a purge or a rename has released.
  std::vector<std::uint32_t> released_name_hashes;
  // The registration_version of each node whose replicas are replaced without a delay.
  std::map<NodeId, MetadataVersion> lost_nodes;
  // See control/decoy_key.h.
  std::optional<std::string> decoy_key;
  // See control/cluster_settings.h.
  TopicSettings cluster_settings;

  void set_mirror_state(MirrorState state);

  bool has_delayed_retention() const {
    return previous_retention_bytes || previous_retention_ms || is_compaction_delayed;
  }
  void end_retention_delay() {
    previous_retention_bytes = previous_retention_ms = std::nullopt;
    is_compaction_delayed = false;
  }

  // Once kMaxReleasedNameCount is reached, every name counts as released.
  bool has_released_name(std::string_view name) const;
  void add_released_name(std::string_view name);
  void merge_released_names(const TopicState& source);

  bool operator==(const TopicState&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("deletion", self.deletion);
    field("displaced_replicas", self.displaced_replicas);
    field("has_shared_name", self.has_shared_name);
    field("has_shared_epochs", self.has_shared_epochs);
    field("previous_name", self.previous_name);
    field("previous_retention_bytes", self.previous_retention_bytes);
    field("previous_retention_ms", self.previous_retention_ms);
    field("mirror_state", self.mirror_state);
    field("promotion_count", self.promotion_count);
    field("mirror_change_version", self.mirror_change_version);
    field("released_name_hashes", self.released_name_hashes);
    field("lost_nodes", self.lost_nodes);
    field("decoy_key", self.decoy_key);
    field("cluster_settings", self.cluster_settings);
    field("is_compaction_delayed", self.is_compaction_delayed);
    field("growth_version", self.growth_version);
  }
};

// Returns "@deleted:<name>:". With its ID appended, that is the name of a deleted topic.
std::string make_deleted_name_prefix(std::string_view name);
// Returns the name that a deleted topic had, or any other name unchanged.
std::string_view get_original_name(std::string_view name);

}  // namespace vrlog::control
