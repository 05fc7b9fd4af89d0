#pragma once

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "control/topic_settings.h"

// The state that makes a deletion or a shorter retention reversible. It is stored in a topic's name
// and settings, with a prefix that users cannot write. Every format version can hold it, and a
// release that does not know it sees an ordinary topic (journal/design/reversible-deletion.md).
namespace vrlog::control {

inline constexpr std::string_view kStatePrefix = "@";
inline constexpr std::array kRetentionKeys{"retention.bytes", "retention.ms"};

struct TopicDeletion {
  // The metadata version that deleted the topic.
  std::uint64_t version = 0;
  // The time until the purge, as last committed. At zero the topic cannot be restored.
  std::chrono::milliseconds remaining_time{};
  // The nodes that may not know of the deletion. The other replicas send them no vote.
  std::set<NodeId> fenced_nodes;
  // No group of the topic can serve a client, so its name may be reused.
  bool has_stopped = false;
  // The highest known one of its partitions, as last committed. Release 1.4 does not store it.
  LeaderEpoch leader_epoch;

  bool is_purged() const { return remaining_time <= 0ms; }
  bool operator==(const TopicDeletion&) const = default;
};

// Returns "@deleted:<name>:". With its ID appended, that is the name of a deleted topic.
std::string make_deleted_name_prefix(std::string_view name);
// Returns the name that a deleted topic had, or any other name unchanged.
std::string_view get_original_name(std::string_view name);

std::optional<TopicDeletion> load_deletion(const TopicSettings& settings);
void store_deletion(const std::optional<TopicDeletion>& deletion, TopicSettings& settings);

// The members of each group that a merge of two histories has replaced by another with its ID.
std::set<Incarnation> load_displaced_replicas(const TopicSettings& settings);
void add_displaced_replicas(const std::set<Incarnation>& incarnations, TopicSettings& settings);

// Whether another topic has had this topic's name while it was deleted.
bool load_shared_name(const TopicSettings& settings);
void mark_shared_name(TopicSettings& settings);
// Whether such a topic may have used the same leader epochs, since this one was last deleted.
bool load_shared_epochs(const TopicSettings& settings);
void store_shared_epochs(bool has_shared_epochs, TopicSettings& settings);
// The name that the topic had before its last rename, if any.
std::optional<std::string> load_previous_name(const TopicSettings& settings);
void store_previous_name(std::string_view name, TopicSettings& settings);

// The settings of kControlTopic hold a checksum of each name that a purge or a rename
// has released. The limit bounds the size of that topic's definition, which is never split. Once it
// is reached, every name counts as released.
inline constexpr std::size_t kMaxReleasedNameCount = 256;
bool has_released_name(const TopicSettings& control_settings, std::string_view name);
void add_released_names(const std::vector<std::string_view>& names,
                        TopicSettings& control_settings);
void merge_released_names(const TopicSettings& source_settings, TopicSettings& control_settings);

// Returns the limit that partitions apply now for "retention.ms" or "retention.bytes".
std::int64_t get_enforced_limit(const TopicSettings& settings, std::string_view name);
bool has_delayed_retention(const TopicSettings& settings);
// Keeps each retention limit of old_settings in force that settings would shorten.
void delay_retention(const TopicSettings& old_settings, TopicSettings& settings);
// The same, but a delay that settings already have stays too.
void extend_retention_delay(const TopicSettings& old_settings, TopicSettings& settings);
void end_retention_delay(TopicSettings& settings);

TopicSettings remove_state_keys(TopicSettings settings);

}  // namespace vrlog::control
