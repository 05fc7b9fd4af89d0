#include "node/assignment/assignment_follower.h"

#include "control/metadata_changes.h"
#include "format/features.h"
#include "node/assignment/replica_follower.h"
#include "node/loop_callback.h"
#include "partition/partition.h"

namespace vrlog::node {
namespace {

// A purged topic stays in the metadata until its groups have stopped. Its files need not wait for
// that, unless a rollback can reach a release that would found its replicas again.
bool is_topic_purged(const control::ClusterMetadata& metadata, TopicId id) {
  const control::Topic* topic = metadata.find_topic(id);
  if (topic == nullptr) return metadata.is_topic_deleted(id);
  return topic->config.deletion && topic->config.deletion->is_purged() &&
         has_feature(topic->format_version, Feature::kEarlyPurge);
}

bool refuses_new_producers(const replica::HostedReplica& replica) {
  return replica.get_type().has_records() && replica.is_leading() &&
         dynamic_cast<const partition::Partition&>(replica.get_machine())
             .get_statistics()
             .is_producer_table_full;
}

}  // namespace

AssignmentFollower::AssignmentFollower(const Dependencies& dependencies, const Resources& resources,
                                       storage::RecoveredShard& recovered)
    : dependencies_(dependencies),
      founding_proof_(resources.founding_proof),
      saved_proofs_(recovered),
      coordinator_type_(resources.loop, dependencies.router.get_relaying_router(),
                        std::bind_front(&AssignmentFollower::get_topic_status, this),
                        [this](GroupId group) {
                          const control::Assignment* assignment =
                              metadata_ ? metadata_->find_assignment(group) : nullptr;
                          return assignment != nullptr && assignment->is_sealed;
                        }),
      replicas_({.options = dependencies.options,
                 .network = dependencies.network,
                 .caller = dependencies.caller,
                 .disk_id = dependencies.disk_id,
                 .send_heartbeats = dependencies.send_heartbeats},
                {resources.volume, resources.loop, resources.limiter, *this}, recovered) {
  replicas_.get_context().settings_barrier.set_requester(
      [&dependencies](std::set<NodeId> peers, replica::SettingsBarrier::Callback on_done) {
        // The reply follows the metadata through the shard's queue of tasks.
        dependencies.node.call_agent(
            [peers = std::move(peers), reply = bind_to_loop(dependencies.loop, std::move(on_done))](
                control::Agent& agent) mutable {
              agent.confirm_topic_settings(peers, std::move(reply));
            });
      });
}

void AssignmentFollower::apply_metadata(std::shared_ptr<const control::ClusterMetadata> metadata) {
  const bool was_registered = metadata_ && is_process_registered();
  const auto previous = std::exchange(metadata_, std::move(metadata));
  if (is_process_registered()) replicas_.get_context().disk_check_deadline.reset();
  if (!previous || control::has_changed_topic(*previous, *metadata_))
    topic_names_.record_topics(*metadata_);
  replicas_.update_willingness();
  if (!previous && !is_process_registered()) saved_proofs_.record_shutdown_processes(*metadata_);
  if (!previous) replicas_.start_replicas();
  if (!previous || (was_registered && !is_process_registered()) ||
      control::affects_all_groups(*previous, *metadata_)) {
    replicas_.reconcile_replicas();
  } else if (!was_registered && is_process_registered()) {
    replicas_.reconcile_replicas_in_sweep();
  }
  const auto reconcile_if_local = [this](GroupId group, const control::Assignment* /*assignment*/) {
    if (replicas_.has_group(group)) replicas_.reconcile_replica(group);
  };
  control::for_each_changed_group(previous.get(), *metadata_, reconcile_if_local);
  // A primary compares digests when a member has another build, and may have to hand over.
  const auto has_changed = [&](NodeId node) {
    return previous && previous->find_node(node) != metadata_->find_node(node);
  };
  if (std::ranges::any_of(replicas_.list_heartbeat_peers(), has_changed)) {
    replicas_.reconcile_primaries();
  }
}

// Only metadata with this process's registration includes every change from before the boot.
bool AssignmentFollower::is_process_registered() const {
  const control::NodeInfo* node = metadata_->find_node(dependencies_.options.node_id);
  return node != nullptr && node->process_id == dependencies_.process_id;
}

void AssignmentFollower::update_format_policy(replica::HostedReplica& replica) const {
  const control::Topic* topic = metadata_->find_topic(replica.get_group().topic);
  if (topic == nullptr) return;
  const FormatVersion floor = dependencies_.view.limit_message_version(metadata_->formats.floor);
  replica.send_event([&](vsr::Replica& protocol, MonotonicTime /*now*/) {
    protocol.set_format_policy({.target = topic->format_version, .floor = floor});
  });
}

void AssignmentFollower::check_producer_table(const replica::HostedReplica& replica) {
  if (refuses_new_producers(replica)) full_producer_group_ = replica.get_group();
}

std::optional<GroupId> AssignmentFollower::find_full_producer_table() const {
  const replica::HostedReplica* replica = replicas_.find_replica(full_producer_group_);
  if (replica == nullptr || !refuses_new_producers(*replica)) return std::nullopt;
  return full_producer_group_;
}

const replica::GroupType& AssignmentFollower::get_group_type(GroupId group) const {
  if (group == kControlGroup) return control_type_;
  if (group.topic == kConsumerGroupTopic) return coordinator_type_;
  return partition_type_;
}

std::unique_ptr<replica::GroupFollower> AssignmentFollower::create_group_follower(GroupId group) {
  return std::make_unique<ReplicaFollower>(*this, group);
}

replica::AssignmentFacts AssignmentFollower::get_assignment_facts(GroupId group) const {
  if (!metadata_) return {};
  replica::AssignmentFacts facts{.is_topic_purged = is_topic_purged(*metadata_, group.topic),
                                 .is_current = group == kControlGroup || is_process_registered()};
  const control::Assignment* assignment = metadata_->find_assignment(group);
  if (assignment == nullptr) return facts;
  const NodeId node_id = dependencies_.options.node_id;
  facts.membership = &assignment->membership;
  facts.is_member = assignment->membership.find_member(node_id) != nullptr;
  facts.includes_node = assignment->includes_node(node_id);
  if (const control::LeaderInfo* leader = dependencies_.view.find_leader(group))
    facts.leader = leader->leader;
  facts.format_version = metadata_->find_topic(group.topic)->format_version;
  facts.founding_format_version = assignment->founding_format_version;
  return facts;
}

bool AssignmentFollower::is_excluded_from_leading() const {
  // `node drain` applies to the process that was registered then, and not to its successor.
  return metadata_ && is_process_registered() &&
         !metadata_->find_node(dependencies_.options.node_id)->can_lead();
}

bool AssignmentFollower::begin_founding() {
  if (is_founding_proven()) return true;
  founding_proof_.begin_unproven_founding();
  return false;
}

void AssignmentFollower::report_problems(std::map<GroupId, replica::ProblemReport> changes) {
  dependencies_.node.call_agent([changes = std::move(changes)](control::Agent& agent) {
    for (const auto& [group, problem] : changes)
      agent.report_replica_problem(group, problem.reason, problem.code);
  });
}

kafka::TopicStatus AssignmentFollower::get_topic_status(GroupId coordinator, TopicId id) const {
  using enum kafka::TopicStatus;
  // An internal topic is never deleted, and the members' replies list only user topics as live.
  if (!metadata_ || id < kFirstUserTopic) return kLive;
  const auto survey = deletion_surveys_.find(coordinator);
  if (survey != deletion_surveys_.end() && survey->second.is_deleted(id, metadata_->version))
    return kDeleted;
  if (metadata_->is_topic_deleted(id)) return kRemoved;
  const control::Topic* topic = metadata_->find_topic(id);
  return topic != nullptr && topic->config.deletion ? kDeleted : kLive;
}

}  // namespace vrlog::node
