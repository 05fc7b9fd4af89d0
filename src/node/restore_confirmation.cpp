#include "node/restore_confirmation.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "control/admin/arguments.h"
#include "node/assignment/lost_epochs.h"

namespace vrlog::node {
namespace {

using Json = nlohmann::json;

// Any other restored replica waits for a member, or catches up from a primary.
bool is_waiting_for_operator(const vsr::Replica& protocol) {
  return !protocol.needs_new_incarnation() && !protocol.needs_salvage() &&
         protocol.get_status().awaited_nodes.empty();
}

void confirm_loss(replica::HostedReplica& replica, const ClusterView& view, WallTime wall_time) {
  View min_view;
  if (const std::optional<LeaderEpoch> epoch = replica.get_machine().find_client_epoch()) {
    const control::LeaderInfo* leader = view.find_leader(replica.get_group());
    min_view = choose_view_after_loss(
        std::max(*epoch, leader != nullptr ? leader->leader_epoch : LeaderEpoch{}),
        replica.get_protocol().get_format_version(), wall_time);
  } else if (replica.get_group().topic == kConsumerGroupTopic) {
    // The skipped views make the coordinator fence its transactional IDs.
    const vsr::Replica& protocol = replica.get_protocol();
    min_view = choose_view_after_loss(LeaderEpoch(protocol.get_view().view.value),
                                      protocol.get_format_version(), wall_time);
  }
  replica.send_event([&](vsr::Replica& protocol, MonotonicTime now) {
    protocol.set_min_view_after_loss(min_view);
    // The next reconciliation updates it.
    protocol.set_hint_outdated(replica.get_group() != kControlGroup);
    protocol.confirm_loss(now);
  });
}

// Returns the confirmed replicas.
Json confirm_shard(std::optional<TopicId> selected_topic, Shard& shard) {
  const auto is_selected = [&](GroupId group) {
    return !selected_topic || group.topic == selected_topic;
  };
  Json confirmed = Json::array();
  if (shard.get_replicas() == nullptr) return confirmed;
  std::size_t set_count = 0;
  bool has_all_disks = false;
  WallTime wall_time;
  shard.get_replicas()->for_each_set([&](replica::ReplicaSet& set) {
    set.confirm_restore(selected_topic);
    has_all_disks = ++set_count == shard.get_options().list_data_directories().size();
    wall_time = set.get_context().loop.get_wall_time();
  });
  const auto add_replica = [&](GroupId group, Offset end_offset, bool was_waiting) {
    const control::Topic* topic = shard.get_view().metadata->find_topic(group.topic);
    confirmed.push_back({{"topic", topic != nullptr ? topic->name : ""},
                         {"partition", group.partition},
                         {"end_offset", end_offset.value},
                         {"was_waiting", was_waiting}});
  };
  shard.get_replicas()->for_each_set([&](replica::ReplicaSet& set) {
    if (!has_all_disks) return;
    for (const GroupId group : set.confirm_unusable_replicas(selected_topic)) {
      log_warning("event=restore_confirmed group={} has_durable_record=false", group);
      add_replica(group, Offset{0}, true);
    }
    for (const GroupId group : set.list_groups()) {
      const replica::UnusableSegments* segments = set.find_unusable_segments(group);
      if (!is_selected(group) || segments == nullptr || !segments->needs_salvage()) continue;
      add_replica(group, Offset{0}, false);
      confirmed.back()["needs_salvage"] = true;
    }
  });
  shard.get_replicas()->for_each_replica([&](replica::HostedReplica& replica) {
    if (!is_selected(replica.get_group())) return;
    const vsr::Replica& protocol = replica.get_protocol();
    if (!protocol.needs_loss_confirmation() && !protocol.needs_epoch_confirmation()) return;
    // A disk that is out of service can return with the member that this learner would replace.
    if (protocol.get_role() == vsr::Role::kLearner && !has_all_disks) return;
    const Offset end_offset = protocol.compute_readable_end_offset();
    log_warning("event=restore_confirmed group={} is_restored={} end_offset={}",
                replica.get_group(), protocol.is_restored(), end_offset);
    add_replica(replica.get_group(), end_offset, is_waiting_for_operator(protocol));
    if (protocol.needs_salvage()) confirmed.back()["needs_salvage"] = true;
    if (protocol.needs_loss_confirmation()) confirm_loss(replica, shard.get_view(), wall_time);
  });
  return confirmed;
}

void confirm_shards(const ShardSet& shards, std::optional<TopicId> topic,
                    control::Agent::AdminCallback on_done) {
  shards.query_all([topic](Shard& shard) { return confirm_shard(topic, shard); },
                   [on_done = std::move(on_done)](const std::vector<Json>& shard_replicas) mutable {
                     Json replicas = Json::array();
                     for (const Json& part : shard_replicas)
                       replicas.insert(replicas.end(), part.begin(), part.end());
                     const auto waiting_count = std::count_if(
                         replicas.begin(), replicas.end(),
                         [](const Json& replica) { return replica.at("was_waiting").get<bool>(); });
                     on_done(Json{{"replica_count", waiting_count}, {"replicas", replicas}});
                   });
}

Result<std::optional<TopicId>> parse_topic(const Json& json,
                                           const control::ClusterMetadata& metadata) {
  const auto name =
      TRY(TRY(control::Arguments::parse_object(json, "topic")).find_value<std::string>("topic"));
  if (!name) return std::nullopt;
  const control::Topic* topic = metadata.find_topic(*name);
  if (topic == nullptr)
    return make_error(ErrorCode::kNotFound, "this node knows no topic {:?}", *name);
  return topic->id;
}

}  // namespace

void confirm_restore(const ShardSet& shards, control::Agent& agent, const Json& arguments,
                     control::Agent::AdminCallback on_done) {
  const auto topic = parse_topic(arguments, *agent.get_metadata());
  if (!topic) return on_done(tl::make_unexpected(topic.error()));
  if (const Result<> started = agent.check_identity_verified(); !started)
    return on_done(tl::make_unexpected(started.error()));
  agent.check_control_nodes(
      [&shards, topic = *topic, on_done = std::move(on_done)](const Result<>& checked) mutable {
        if (!checked) return on_done(tl::make_unexpected(checked.error()));
        confirm_shards(shards, topic, std::move(on_done));
      });
}

}  // namespace vrlog::node
