#pragma once

#include <map>

#include "node/assignment/deletion_survey.h"
#include "node/assignment/group_types.h"
#include "node/assignment/topic_name_history.h"
#include "node/cluster_view.h"
#include "node/freshness/founding_proof.h"
#include "node/freshness/saved_proofs.h"
#include "node/routing/router.h"
#include "replica/lifecycle/replica_set.h"

namespace vrlog::node {

// Owns the ReplicaSet of one shard and volume, and translates the cluster metadata for it.
class AssignmentFollower final : replica::AssignmentSource {
 public:
  struct Dependencies {
    const NodeOptions& options;
    io::EventLoop& loop;
    net::PeerNetwork& network;
    replica::ReplicaCaller& caller;
    Router& router;
    const ClusterView& view;
    NodeServices& node;
    DiskId disk_id;
    net::ProcessId process_id;
    std::size_t shard_index = 0;
    std::size_t shard_count = 1;
    // See ReplicaSet::Dependencies.
    std::function<void(replica::ReplicaSet::HeartbeatsByNode)> send_heartbeats;
  };

  struct Resources {
    replica::Volume& volume;
    // The shard's loop, with the volume's disk scheduler.
    io::EventLoop& loop;
    // All volumes of a shard share these two.
    replica::TransferLimiter& limiter;
    FoundingProof& founding_proof;
  };

  // dependencies must outlive the follower.
  AssignmentFollower(const Dependencies& dependencies, const Resources& resources,
                     storage::RecoveredShard& recovered);

  replica::ReplicaSet& get_replicas() { return replicas_; }
  // The first call also starts the recovered replicas.
  void apply_metadata(std::shared_ptr<const control::ClusterMetadata> metadata);
  bool is_process_registered() const;
  const SavedProofs& get_saved_proofs() const { return saved_proofs_; }
  void update_format_policy(replica::HostedReplica& replica) const;
  // Returns a partition that this node leads and whose producer table is full.
  std::optional<GroupId> find_full_producer_table() const;

 private:
  friend class ReplicaFollower;

  // replica::AssignmentSource
  const replica::GroupType& get_group_type(GroupId group) const override;
  std::unique_ptr<replica::GroupFollower> create_group_follower(GroupId group) override;
  replica::AssignmentFacts get_assignment_facts(GroupId group) const override;
  bool is_excluded_from_leading() const override;
  bool is_replica_lost(GroupId group) const override {
    return founding_proof_.is_replica_lost(group);
  }
  bool begin_founding() override;
  bool is_founding_proven() const override {
    return founding_proof_.covers_version(metadata_->version);
  }
  void end_unproven_founding() override { founding_proof_.end_unproven_founding(); }
  void record_removal() override { founding_proof_.record_removal(metadata_->version); }
  void report_problems(std::map<GroupId, replica::ProblemReport> changes) override;
  void prepare_handover(NodeId node) override {
    dependencies_.node.open_request_lanes({node}, [] {});
  }
  void stop_node(const Error& error) override { dependencies_.node.stop_node(error); }

  kafka::TopicStatus get_topic_status(GroupId coordinator, TopicId id) const;
  // Remembers the group of replica if it refuses new producers.
  void check_producer_table(const replica::HostedReplica& replica);

  const Dependencies& dependencies_;
  FoundingProof& founding_proof_;
  SavedProofs saved_proofs_;
  std::shared_ptr<const control::ClusterMetadata> metadata_;
  TopicNameHistory topic_names_;
  ControlGroupType control_type_{dependencies_.node};
  CoordinatorGroupType coordinator_type_;
  PartitionGroupType partition_type_;
  // The last group in which a reconciliation has found the producer table full.
  GroupId full_producer_group_;
  // Of the running coordinators that have been the primary.
  std::map<GroupId, DeletionSurvey> deletion_surveys_;
  replica::ReplicaSet replicas_;
};

}  // namespace vrlog::node
