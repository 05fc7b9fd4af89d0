#pragma once

#include "control/policy/cluster_view.h"

// Deletion, restoration and purge of topics, and the delay of a shorter retention.
namespace vrlog::control {

// Returns the deleted topics whose present or original name is name, the last deleted one first.
std::vector<std::shared_ptr<const Topic>> list_deleted_topics(const ClusterMetadata& metadata,
                                                              std::string_view name);

// Returns kUnavailable, with the nodes that have not confirmed the deletion of topic.
tl::unexpected<Error> make_unconfirmed_deletion_error(const ClusterView& view, const Topic& topic);

// Returns kUnavailable while a deleted topic of that name, other than exempt_topic, may still
// serve.
Result<> check_name_is_free(const ClusterView& view, const std::string& name,
                            TopicId exempt_topic = kControlTopic);

// Whether full or nearly full disks leave a partition of topic without a majority that has space.
bool has_full_disk(const ClusterView& view, const Topic& topic);

// Hides topic from clients, if it is not deleted yet, and purges it after purge_delay.
void schedule_purge(ClusterView& view, const Topic& topic, Duration purge_delay);
// Returns kFailedPrecondition if running consumers of name could keep a position in another log,
// because the format version of topic cannot give it distinct leader epochs.
Result<> check_consumers_can_follow(const ClusterView& view, const Topic& topic,
                                    const std::string& name);
void restore_topic(ClusterView& view, const Topic& topic, const std::string& name);
// Removes topics from the metadata, which frees their names even if their groups have not stopped.
void remove_topics(ClusterView& view, const std::vector<TopicId>& topics);
// Whether the new topic needs a min_record_epoch, which refuses the late commits of consumers that
// have read an earlier topic of its name.
bool should_refuse_lower_epochs(const ClusterView& view, const TopicDefinition& topic);

// Each returns the time that is left, for a deleted topic or one whose retention is delayed.
Duration get_purge_delay(const ClusterView& view, const Topic& topic);
Duration get_retention_delay(const ClusterView& view, TopicId topic);

// Fences and stops the groups of deleted topics, and removes purged topics from the metadata.
void advance_deletions(ClusterView& view);
// Also counts down the delays, and ends those that have passed or that keep a disk full.
void advance_topic_lifecycles(ClusterView& view);

// Returns the leader epoch for a topic that takes name. Running clients remember the epochs of the
// name's earlier topics, and librdkafka ignores lower ones.
LeaderEpoch get_min_leader_epoch(const ClusterView& view, std::string_view name);

}  // namespace vrlog::control
