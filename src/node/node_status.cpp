#include "node/node_status.h"

#include <nlohmann/json.hpp>

#include "node/pending_work.h"
#include "node/replica_scan.h"

namespace vrlog::node {
namespace {

struct ShardStatus {
  bool is_voting = false;
  std::string pending_work;
  std::vector<nlohmann::json> replicas;
};

nlohmann::json describe_replica(const replica::HostedReplica& replica,
                                const control::ClusterMetadata& metadata) {
  const vsr::Replica& protocol = replica.get_protocol();
  const vsr::ReplicaStatus status = protocol.get_status();
  const control::Topic* topic = metadata.find_topic(replica.get_group().topic);
  const vsr::RecordStore* records = replica.get_machine().get_record_store();
  return {{"topic", topic != nullptr ? topic->name : ""},
          {"partition", replica.get_group().partition},
          {"role", get_role_name(status.role)},
          {"has_lost_writes", status.problem == ReplicaProblem::kLostWrites},
          {"wait_reason",
           protocol.get_fork() ? replica::describe_fork(*protocol.get_fork()) : status.wait_reason},
          {"membership_epoch", status.view.epoch.value},
          {"view", status.view.view.value},
          {"leader_epoch", replica.get_leader_epoch().value},
          {"head_op", status.head.value},
          {"commit_op", status.commit.value},
          {"replicated_op", protocol.get_replicated_op().value},
          {"applied_op", status.applied.value},
          {"checkpoint_op", protocol.get_durable_state().checkpoint.entry.op.value},
          {"checkpoint_end_offset", protocol.get_durable_state().checkpoint.end_offset.value},
          {"start_offset", records != nullptr ? records->get_stored_range().start.value : 0},
          {"end_offset", protocol.get_applied_end_offset().value},
          {"offset_limit", protocol.get_durable_state().offset_limit.value},
          {"format_version", protocol.get_format_version().value},
          {"is_forked", protocol.get_fork().has_value()},
          {"is_damaged", status.has_holes || (records != nullptr && records->has_damage())}};
}

nlohmann::json describe_disks(const std::vector<replica::VolumeStatus>& volumes) {
  nlohmann::json disks = nlohmann::json::array();
  for (const replica::VolumeStatus& volume : volumes) {
    const char* state = volume.is_full ? "full" : "ok";
    disks.push_back({{"data_directory", volume.path},
                     {"state", volume.failure.empty() ? state : "failed"},
                     {"failure", volume.failure},
                     {"replica_count", volume.replica_count},
                     {"total_bytes", volume.space.total_bytes},
                     {"available_bytes", volume.space.available_bytes}});
  }
  return disks;
}

void collect_shard_status(Shard& shard, Function<void(ShardStatus)> on_done) {
  const auto status = std::make_shared<ShardStatus>();
  scan_replicas(
      shard,
      [&shard, status](const replica::HostedReplica& replica, const replica::ReplicaSet& set) {
        status->is_voting = status->is_voting || replica.is_voting();
        status->replicas.push_back(describe_replica(replica, *shard.get_view().metadata));
        status->replicas.back()["data_directory"] = set.get_volume().get_path();
      },
      [&shard, status, on_done = std::move(on_done)](bool /*is_complete*/) mutable {
        find_pending_shard_work(shard,
                                [status, on_done = std::move(on_done)](std::string work) mutable {
                                  status->pending_work = std::move(work);
                                  on_done(std::move(*status));
                                });
      });
}

}  // namespace

std::string_view get_role_name(vsr::Role role) {
  constexpr std::array kNames{"primary", "backup", "view_change", "recovering", "learner"};
  return kNames.at(static_cast<std::size_t>(role));
}

void collect_node_status(const ShardSet& shards, const NodeOptions& options,
                         const control::Agent& agent, const control::NodeReport& report,
                         Readiness readiness, const std::vector<replica::VolumeStatus>& volumes,
                         Function<void(Result<nlohmann::json>)> on_done) {
  shards.collect_from_all<ShardStatus>(
      &collect_shard_status,
      [&options, &agent, readiness = std::move(readiness), disks = describe_disks(volumes),
       version = agent.get_metadata()->version, node_work = find_pending_node_work(agent, report),
       on_done = std::move(on_done)](std::vector<ShardStatus> statuses) mutable {
        ShardStatus total{.pending_work = std::move(node_work)};
        // The shards' results do not cover metadata that has arrived since.
        if (agent.get_metadata()->version != version)
          total.pending_work = "new metadata is being applied";
        for (ShardStatus& status : statuses) {
          total.is_voting = total.is_voting || status.is_voting;
          if (total.pending_work.empty()) total.pending_work = status.pending_work;
          std::ranges::move(status.replicas, std::back_inserter(total.replicas));
        }
        on_done(
            nlohmann::json{{"node_id", options.node_id.value},
                           {"cluster_id", fmt::format("{:016x}", agent.get_metadata()->cluster_id)},
                           {"build_version", options.build_version},
                           {"build_id", options.build_id},
                           {"shard_count", statuses.size()},
                           {"recommended_shard_count", options.recommended_shard_count},
                           {"metadata_version", agent.get_metadata()->version.value},
                           {"is_registered", agent.get_control_primary() != NodeId{}},
                           {"is_ready", readiness.waiting_for.empty()},
                           {"waiting_for", readiness.waiting_for},
                           {"restart_blocker", readiness.restart_blocker},
                           {"pending_work", total.pending_work},
                           {"is_voting", total.is_voting},
                           {"disks", disks},
                           {"replicas", std::move(total.replicas)}});
      });
}

}  // namespace vrlog::node
