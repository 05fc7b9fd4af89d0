#pragma once

#include "control/policy/cluster_view.h"

// Finalize raises the floor of every node and then the versions of topics. Revert lowers the
// versions of topics and then the floor. So no group is ever above the floor of one of its nodes.
namespace vrlog::control {

// Returns kUnsupportedVersion unless a build with these versions can work in the cluster.
Result<> check_build_versions(const ClusterMetadata& metadata, format::VersionRange versions);

// Returns the versions that the builds of all nodes support.
format::VersionRange get_common_versions(const ClusterView& view);

// Returns the lowest and highest version of topics. No topic means all, and the cluster's level.
format::VersionRange get_active_versions(const ClusterMetadata& metadata,
                                         const std::set<TopicId>& topics = {});

std::vector<std::string> list_finalize_blockers(const ClusterView& view, FormatVersion version);

// Each starts the change unless it has started, and returns what it waits for, or an empty string
// once it is complete. No topic means the whole cluster.
Result<std::string> finalize_format(ClusterView& view, FormatVersion version,
                                    const std::set<TopicId>& topics);
Result<std::string> revert_format(ClusterView& view, FormatVersion version,
                                  const std::set<TopicId>& topics);

// Fails if the metadata, a node or the last report of a group rules out that revert.
Result<> check_revert(const ClusterView& view, FormatVersion version,
                      const std::set<TopicId>& topics);

// Gives up a finalize that has changed no topic yet.
void cancel_pending_finalize(ClusterView& view);

// Takes removed_topics, and the topics that the metadata lacks, out of a pending finalize or
// revert.
void deselect_topics(ClusterView& view, const std::vector<TopicId>& removed_topics);

// Takes the second step of a finalize or revert once the nodes have reported the first.
void advance_format_change(ClusterView& view);
// Returns the version to which a revert of topics must go to undo their last finalize.
FormatVersion get_revert_version(const ClusterMetadata& metadata,
                                 const std::set<TopicId>& topics = {});

}  // namespace vrlog::control
