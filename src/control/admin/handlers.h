#pragma once

#include "control/admin/arguments.h"
#include "control/policy/cluster_view.h"

namespace vrlog::control {

using Handler = Result<Json>(ClusterView& view, const Arguments& arguments);

// cluster.cpp
Handler get_cluster_status;
// cluster_settings.cpp
Handler get_cluster_settings, alter_cluster;
// topics.cpp
Handler create_topic, alter_topic, list_topics, describe_topic, create_consumer_offsets;
// topic_deletion.cpp
Handler delete_topic, undelete_topic, check_deletion, confirm_deletions;
// topic_mirroring.cpp
Handler promote_topic, demote_topic;
// moves.cpp
Handler set_control_nodes, move_partition, pin_partitions, unpin_partitions, seal_partition;
// rebalance.cpp
Handler get_rebalance_plan, start_rebalance, get_rebalance_status, pause_rebalance;
// nodes.cpp
Handler drain_node, undrain_node, decommission_node, recommission_node, drain_rack, undrain_rack,
    decommission_rack, confirm_rack_loss;
// upgrades.cpp
Handler request_permit, return_permit, pause_upgrade, resume_upgrade, abort_upgrade,
    get_upgrade_status, finalize_upgrade, revert_upgrade;
// fleet_roll.cpp
Handler start_upgrade, get_roll_progress, report_roll_step;
// quotas.cpp
Handler set_quota, delete_quota, list_quotas;
// users.cpp
Handler set_user, delete_verifier, delete_user, grant_rights, revoke_rights, list_users;

// Returns kNotFound for an unknown name or ID.
Result<std::shared_ptr<const Topic>> get_topic(const ClusterView& view, const std::string& name);
Result<std::shared_ptr<const NodeInfo>> get_node(const ClusterView& view, NodeId node);

// Returns the response of a polled operation, which is complete if waiting_for is empty.
Json make_progress_json(const std::string& waiting_for);
Json make_topic_json(const ClusterView& view, const TopicDefinition& topic,
                     std::size_t partition_count);
Json make_partition_json(const ClusterView& view, GroupId group);
Json make_builds_json(const ClusterView& view);
// Returns null if there has been no `upgrade start`.
Json make_roll_json(const ClusterView& view);

// Fails for a poll, which must not start again a process that something else has ended.
Result<> check_may_start(const Arguments& arguments, std::string_view process_name);

}  // namespace vrlog::control
