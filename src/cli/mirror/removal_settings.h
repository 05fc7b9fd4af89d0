#pragma once

#include <array>

#include "cli/mirror/source_client.h"

// The topic settings by which a cluster removes records.
namespace vrlog::cli {

inline constexpr const char* kTombstoneRetentionKey = "delete.retention.ms";
inline constexpr std::array kRemovalKeys{"cleanup.policy", kTombstoneRetentionKey,
                                         "min.compaction.lag.ms", "retention.bytes",
                                         "retention.ms"};

// Returns the enforced values of kRemovalKeys. With is_explicit_only it omits the defaults, which
// can differ between brokers.
Properties select_removal_settings(const SourceSettings& settings, bool is_explicit_only);

// Returns whether settings remove records that reference keeps, as far as key decides it. For
// cleanup.policy that is compaction; the limits of a policy without delete count as infinite.
bool is_stricter(const Properties& settings, const Properties& reference, const std::string& key);

// Returns whether settings can remove a record before a mirror has copied a change of them.
bool can_remove_new_records(const Properties& settings);

// Changes settings so that a topic with current_settings, once they are applied, removes no more by
// key than before. Returns the key whose value in settings it has rejected, if any. It keeps the
// values of overrides.
std::optional<std::string> reject_stricter_setting(const std::string& key,
                                                   const Properties& current_settings,
                                                   const Properties& overrides,
                                                   Properties& settings);

}  // namespace vrlog::cli
