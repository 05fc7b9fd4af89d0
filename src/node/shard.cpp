#include "node/shard.h"

#include <ranges>

#include "base/log.h"
#include "control/policy/cluster_view.h"
#include "format/entry_limits.h"
#include "format/features.h"
#include "node/health/health_monitor.h"
#include "node/loop_callback.h"
#include "replica/transfer/replica_service.h"
#include "storage/sharding.h"

namespace vrlog::node {
namespace {

// Returns whether the topic is deleted, and peer may have booted from a disk that precedes that. An
// answer would let its replica prove its freshness, and form a majority with the fenced members.
bool may_lack_deletion(const control::ClusterMetadata& metadata, const net::PeerIdentity& peer,
                       TopicId topic_id) {
  const control::Topic* topic = metadata.find_topic(topic_id);
  if (topic == nullptr || !topic->config.deletion) return false;
  const control::NodeInfo* node = metadata.find_node(peer.node_id);
  return node == nullptr || node->process_id != peer.process_id ||
         topic->config.deletion->fenced_nodes.contains(peer.node_id);
}

}  // namespace

Shard::Storage::Storage(const AssignmentFollower::Dependencies& dependencies,
                        const net::PeerSender& peers, const std::vector<ShardVolume>& volumes)
    : replicas(dependencies, volumes), heartbeats(dependencies.shard_index, replicas, peers) {}

Shard::Shard(const NodeOptions& options, const net::PeerIdentity& identity,
             net::PeerNetwork::Shard position, io::EventLoop& loop, NodeServices& node)
    : options_(options),
      identity_(identity),
      position_(position),
      loop_(loop),
      node_(node),
      network_(net::PeerNetwork::create_network(identity, position, options.peers, loop, *this)),
      peers_{.network = *network_},
      exchange_(options.node_id, loop, peers_, *this),
      router_({.options = options,
               .loop = loop,
               .exchange = exchange_,
               .list_candidates = std::bind_front(&Shard::list_candidates, this)}),
      caller_(identity, loop, peers_, std::bind_front(&Shard::call_local_replica, this)),
      backend_(options, loop, view_, node, std::bind_front(&Shard::check_peers, this),
               std::bind_front(&Router::get_resume_time, &router_)),
      server_(kafka::create_server(options.kafka, loop, router_, backend_)) {}

Result<> Shard::open_storage(const std::vector<ShardVolume>& volumes) {
  const auto send_heartbeats = [this](replica::ReplicaSet::HeartbeatsByNode heartbeats) {
    storage_->heartbeats.send_heartbeats(std::move(heartbeats), position_.count);
  };
  const AssignmentFollower::Dependencies dependencies{.options = options_,
                                                      .loop = loop_,
                                                      .network = *network_,
                                                      .caller = caller_,
                                                      .router = router_,
                                                      .view = view_,
                                                      .node = node_,
                                                      .disk_id = identity_.disk_id,
                                                      .process_id = identity_.process_id,
                                                      .shard_index = position_.index,
                                                      .shard_count = position_.count,
                                                      .send_heartbeats = send_heartbeats};
  storage_ = std::make_unique<Storage>(dependencies, peers_, volumes);
  storage_->tick_timer = loop_.create_timer([this] { handle_tick(); });
  storage_->tick_timer->start_timer(Duration::zero());
  max_command_size_ = SIZE_MAX;
  storage_->replicas.for_each_set([this](replica::ReplicaSet& set) {
    max_command_size_ = std::min(max_command_size_, set.get_context().max_command_size);
  });
  return storage_->replicas.open_replicas(volumes);
}

void Shard::release_storage(Task on_released) {
  is_released_ = true;
  if (storage_) {
    storage_->replicas.close_replicas(
        bind_to_loop(loop_, [this, on_released = std::move(on_released)]() mutable {
          released_objects_ = storage_->replicas.take_closed_objects();
          storage_.reset();
          on_released();
        }));
  } else {
    loop_.post_task(std::move(on_released));
  }
  network_->stop_serving();
  exchange_.forward_local_requests();
  // A request on a route that was idle during the drain would wait for the successor to boot.
  router_.forget_primary(options_.node_id);
}

void Shard::handle_tick() {
  const MonotonicTime now = loop_.get_monotonic_time();
  storage_->tick_timer->start_timer(options_.tick_interval);
  replica::ReplicaSet::HeartbeatsByNode heartbeats = storage_->replicas.handle_tick(now);
  storage_->heartbeats.send_heartbeats(std::move(heartbeats), position_.count);
  if (health_monitor_ != nullptr) health_monitor_->handle_tick(peers_);
  storage_->wait_logger.handle_tick(options_.node_id, storage_->replicas, now);
  if (storage_->replicas.is_isolated()) {
    post_to_all_loops([](Shard& shard) { shard.router_.record_isolation(); });
  }
}

void Shard::apply_metadata(std::shared_ptr<const control::ClusterMetadata> metadata) {
  bool has_deleted_topic = false;
  metadata->topics.for_each_difference(
      view_.metadata->topics, [&](TopicId /*id*/, const auto* /*previous*/, const auto* topic) {
        has_deleted_topic |= topic == nullptr;
      });
  if (has_deleted_topic) {
    absl::erase_if(view_.leaders, [&](const auto& leader) {
      return metadata->is_topic_deleted(leader.first.topic);
    });
  }
  view_.metadata = std::move(metadata);
  const bool has_learned_revert =
      view_.missed_revert && view_.metadata->version >= view_.missed_revert->metadata_version;
  if (has_learned_revert) {
    view_.missed_revert.reset();
    set_format_level(format_level_);
  }
  peer_filter_.clear_cache();
  ++view_.generation;
  // Any node may have to store an entry that is prepared here.
  const std::size_t max_command_size =
      std::min(max_command_size_, view_.metadata->get_max_command_size());
  backend_.index_topics(max_command_size);
  if (has_deleted_topic) {
    router_.remove_routes(
        [this](GroupId group) { return view_.metadata->is_topic_deleted(group.topic); });
  }
  if (!storage_ || is_released_) return;
  const std::size_t regular_size = std::min(max_command_size, format::kMaxRegularCommandSize);
  storage_->replicas.for_each_set(
      [=](replica::ReplicaSet& set) { set.set_max_command_size(regular_size); });
  storage_->replicas.apply_metadata(view_.metadata);
  if (has_learned_revert) storage_->replicas.update_format_policies();
}

void Shard::copy_published_state(Shard& source) {
  max_command_size_ = source.max_command_size_;
  peer_filter_.copy_generations(source.peer_filter_);
  view_ = source.view_;
  set_format_level(source.format_level_);
  apply_metadata(view_.metadata);
  backend_.copy_state(source.backend_);
  router_.copy_interruptions(source.router_);
  move_clients(source.avoided_nodes_, source.should_shed_);
}

void Shard::apply_leaders(const std::vector<control::LeaderInfo>& changes) {
  ++view_.generation;
  for (const control::LeaderInfo& change : changes) {
    backend_.record_leader_change(change);
    view_.leaders[change.group] = change;
    router_.handle_primary_hint(change.group, change.leader);
    // An idle primary that a restore has left below the published epoch must raise its own.
    replica::HostedReplica* replica = find_replica(change.group);
    if (replica != nullptr && replica->is_leading() &&
        change.leader_epoch > replica->get_leader_epoch())
      replica->activate_replica();
  }
}

void Shard::apply_peer_generations(std::shared_ptr<const PeerGenerations> generations) {
  peer_filter_.set_generations(std::move(generations),
                               [this](const net::FrameSource& source, const format::Frame& frame) {
                                 if (const Result<> result = handle_frame(source, frame); !result) {
                                   log_warning("event=frame_rejected sender={} reason={:?}",
                                               source.peer.node_id, result.error().message);
                                 }
                               });
}

void Shard::set_format_level(FormatVersion level) {
  format_level_ = level;
  peers_.format_level = view_.limit_message_version(level);
  peers_.older_peers.clear();
  if (!storage_) return;
  storage_->replicas.for_each_set(
      [=](replica::ReplicaSet& set) { set.get_context().store.set_format_level(level); });
}

void Shard::apply_missed_revert(control::MissedRevert revert) {
  if (view_.metadata->version >= revert.metadata_version) return;
  view_.missed_revert = revert;
  set_format_level(format_level_);
  if (storage_ && !is_released_) storage_->replicas.update_format_policies();
}

std::vector<ShardStatistics> Shard::list_statistics() const {
  std::vector statistics =
      storage_ ? storage_->replicas.list_statistics() : std::vector<ShardStatistics>(1);
  statistics.front().kafka = server_->get_statistics();
  statistics.front().peers = network_->get_statistics();
  statistics.front().router = router_.get_statistics();
  return statistics;
}

template <typename Action>
void Shard::run_on_home_shard(GroupId group, Action action) {
  const std::size_t index = storage::get_shard_index(group, position_.count);
  if (index == position_.index) {
    action(*this);
  } else {
    node_.get_shard(index).post_task(std::move(action));
  }
}

template <typename Action>
void Shard::post_to_all_loops(const Action& action) {
  if (position_.index == 0) return node_.post_to_all_loops(action);
  node_.get_shard(0).post_task([action](Shard& shard) { shard.node_.post_to_all_loops(action); });
}

replica::HostedReplica* Shard::find_replica(GroupId group) const {
  return storage_ && !is_released_ ? storage_->replicas.find_replica(group) : nullptr;
}

std::vector<NodeId> Shard::list_candidates(GroupId group) {
  std::vector<NodeId> candidates;
  std::vector<NodeId> unlikely_candidates;
  const auto add_candidate = [&](NodeId node) {
    const bool is_down = node == options_.node_id ? is_released_ : view_.down_nodes.contains(node);
    std::vector<NodeId>& list = is_down ? unlikely_candidates : candidates;
    if (node != NodeId{} && std::ranges::count(list, node) == 0) list.push_back(node);
  };
  const control::Assignment* assignment = view_.metadata->find_assignment(group);
  if (assignment == nullptr) return candidates;
  // The local replica knows the primary first, and holds the probe during a view change.
  if (!is_released_ && assignment->includes_node(options_.node_id)) add_candidate(options_.node_id);
  if (const control::LeaderInfo* leader = view_.find_leader(group)) add_candidate(leader->leader);
  for (const format::Member& member : assignment->membership.members) add_candidate(member.node);
  for (const NodeId node : assignment->target_nodes) add_candidate(node);
  std::ranges::copy(unlikely_candidates, std::back_inserter(candidates));
  return candidates;
}

std::vector<NodeId> Shard::list_replica_peers() const {
  std::vector<NodeId> nodes = network_->list_connected_nodes(net::Lane::kReplication);
  std::erase_if(nodes, [this](NodeId node) { return !view_.metadata->nodes.contains(node); });
  return nodes;
}

std::vector<NodeId> Shard::list_checked_peers() const {
  const auto all_nodes = std::views::keys(view_.metadata->nodes);
  std::vector<NodeId> nodes = all_nodes.size() <= kMaxFullyCheckedNodeCount
                                  ? std::vector(all_nodes.begin(), all_nodes.end())
                                  : list_replica_peers();
  std::erase(nodes, options_.node_id);
  return nodes;
}

void Shard::check_peers(Task on_done) {
  std::vector<NodeId> nodes = list_checked_peers();
  std::erase_if(nodes, [this](NodeId node) {
    return backend_.is_unavailable(node) || avoided_nodes_.contains(node);
  });
  LivenessChecker& checker = router_.get_liveness_checker();
  // Few leaders of a large cluster are peers, and the probes cost several times a Metadata request.
  if (view_.metadata->nodes.size() >= control::kMinLargeClusterSize) {
    const MonotonicTime max_time = loop_.get_monotonic_time() - options_.control.session_timeout;
    std::erase_if(nodes, [&](NodeId node) { return checker.get_answer_time(node) > max_time; });
  }
  checker.check_nodes(nodes, std::move(on_done));
}

void Shard::move_clients(std::set<NodeId> avoided_nodes, bool should_shed) {
  avoided_nodes_ = std::move(avoided_nodes);
  should_shed_ = should_shed;
  server_->move_clients(avoided_nodes_, should_shed);
}

void Shard::apply_down_nodes(std::set<NodeId> down_nodes) {
  view_.down_nodes = std::move(down_nodes);
  ++view_.generation;
}

void Shard::record_reset(const net::Disconnection& disconnection) {
  const MonotonicTime now = loop_.get_monotonic_time();
  view_.reset_times[disconnection.node] = now;
  if (disconnection.lane == net::Lane::kReplication && !disconnection.was_connected)
    view_.refusal_times[disconnection.node] = now;
  ++view_.generation;
}

void Shard::execute_request(replica::RoutedRequest& request, replica::ReplyAddress reply_address) {
  if (request.token == kRelayToken && !request.request.is_ordered) {
    router_.submit_request(request.group, std::move(request.request), std::move(reply_address));
  } else if (replica::HostedReplica* replica = find_replica(request.group)) {
    replica->handle_request(request, std::move(reply_address), pacer_);
  } else {
    reply_address.send_location({});
  }
}

void Shard::call_local_replica(GroupId group, const replica::CallArguments& arguments,
                               replica::CallCallback on_done) {
  run_on_home_shard(
      group, [=, reply = bind_to_loop(loop_, std::move(on_done))](Shard& home) mutable {
        if (replica::HostedReplica* replica = home.find_replica(group)) {
          serve_call(*replica, arguments, std::move(reply));
        } else if (replica::UnusableSegments* segments =
                       home.storage_ ? home.storage_->replicas.find_unusable_segments(group)
                                     : nullptr) {
          segments->serve_call(arguments, std::move(reply));
        } else {
          reply(replica::CallResult(replica::make_no_replica_failure()));
        }
      });
}

std::optional<io::Address> Shard::find_peer_address(NodeId node) {
  if (node == options_.node_id) return options_.peer_advertised_address;
  if (position_.index == 0) return node_.get_agent().find_peer_address(node);
  if (const control::NodeInfo* info = view_.metadata->find_node(node)) return info->peer_address;
  const auto learned = learned_addresses_.find(node);
  return learned != learned_addresses_.end() ? std::optional(learned->second) : std::nullopt;
}

// A peer with fewer shards connects to only some of this node's.
void Shard::learn_peer_address(NodeId node, const io::Address& address) {
  const auto learned = learned_addresses_.find(node);
  if (learned != learned_addresses_.end() && learned->second == address) return;
  learned_addresses_[node] = address;
  for (std::uint32_t index = 0; index < position_.count; ++index) {
    if (index == position_.index) continue;
    node_.get_shard(index).post_task(
        [node, address](Shard& shard) { shard.learned_addresses_[node] = address; });
  }
}

void Shard::pass_peer_socket(std::uint32_t shard_index, std::unique_ptr<io::Socket> socket) {
  node_.get_shard(shard_index).post_task([socket = std::move(socket)](Shard& shard) mutable {
    shard.network_->adopt_socket(std::move(socket));
  });
}

void Shard::handle_connected(const net::PeerIdentity& peer, net::Lane lane) {
  if (const FormatVersion version = peer.format_support.versions.max;
      version < peers_.format_level) {
    peers_.older_peers[peer.node_id] = version;
  } else {
    peers_.older_peers.erase(peer.node_id);
  }
  if (position_.index == 0) node_.get_agent().handle_connected(peer);
  if (lane == net::Lane::kBulk) caller_.handle_connection(peer);
  if (lane != net::Lane::kReplication || !storage_) return;
  view_.peer_processes[peer.node_id] = peer.process_id;
  post_to_all_loops([node = peer.node_id](Shard& shard) {
    if (shard.view_.reset_times.erase(node) > 0) ++shard.view_.generation;
  });
  storage_->replicas.for_each_set(
      [&](replica::ReplicaSet& set) { set.handle_peer_connected(peer.node_id); });
}

void Shard::handle_disconnected(const net::Disconnection& disconnection) {
  if (position_.index == 0) node_.get_agent().handle_disconnected(disconnection);
  if (disconnection.was_reset) silence_detector_.record_reset(disconnection.node);
  if (disconnection.lane == net::Lane::kReplication) peer_filter_.drop_frames(disconnection.node);
  if (disconnection.was_connected && disconnection.lane == net::Lane::kRequest)
    silence_detector_.record_close(disconnection.node);
  if (disconnection.lane == net::Lane::kRequest) {
    if (disconnection.was_reset && router_.get_liveness_checker().is_probing(disconnection.node))
      record_reset(disconnection);
    router_.handle_disconnection(disconnection);
  } else if (disconnection.lane == net::Lane::kBulk) {
    caller_.handle_disconnection(disconnection.node);
  } else if (disconnection.was_reset && storage_) {
    post_to_all_loops([disconnection](Shard& shard) { shard.record_reset(disconnection); });
    storage_->replicas.for_each_set(
        [&](replica::ReplicaSet& set) { set.handle_peer_reset(disconnection.node); });
  }
}

void Shard::handle_requester_closed(net::ConnectionId connection) {
  if (position_.index == 0) node_.get_agent().handle_requester_closed(connection);
}

Result<> Shard::handle_frame(const net::FrameSource& source, const format::Frame& frame) {
  silence_detector_.record_frame(source.peer.node_id, source.lane == net::Lane::kReplication);
  // An emptied node whose seeds are gone finds its cluster through the peers of its old replicas.
  if (position_.index == 0 && view_.metadata->nodes.empty())
    node_.get_agent().handle_connected(source.peer);
  const format::FrameFamily family = format::get_frame_family(frame.envelope.type);
  if (family == format::FrameFamily::kControl && position_.index == 0) {
    return node_.get_agent().handle_frame(source, frame);
  }
  if ((family == format::FrameFamily::kVsr ||
       frame.envelope.type == replica::HeartbeatBundle::kFrameType) &&
      !peer_filter_.is_admitted(source.peer, *view_.metadata)) {
    if (!peer_filter_.is_disk_replaced(source.peer, *view_.metadata)) {
      if (peer_filter_.hold_frame(source, frame)) node_.record_peer_generation(source.peer);
      return {};
    }
    // A vote can precede the sender's first HeartbeatBundle, which gets a RollbackNotice.
    if (family == format::FrameFamily::kVsr) return {};
  }
  if (family == format::FrameFamily::kVsr) {
    const GroupId group = TRY(vsr::peek_group(frame));
    if (may_lack_deletion(*view_.metadata, source.peer, group.topic)) return {};
    run_on_home_shard(group, [sender = source.peer.node_id, group, frame](Shard& home) {
      home.handle_protocol_frame(sender, group, frame);
    });
    return {};
  }
  using Message =
      std::variant<replica::ForwardedRequests, replica::ForwardedReplies, replica::ReplicaCall,
                   replica::ReplicaCallReply, replica::HeartbeatBundle, HealthReport,
                   replica::RollbackNotice, SilenceNotice>;
  return format::dispatch_frame<Message>(frame, [&]<typename Value>(Value message) {
    if constexpr (std::is_same_v<Value, replica::ReplicaCallReply>)
      message.derive_newer_fields(frame.envelope.version);
    handle_message(source, std::move(message));
  });
}

// On a slow link, the sender's heartbeats wait behind a large frame for longer than
// failure_timeout.
void Shard::handle_partial_frame(const net::FrameSource& source) {
  const bool is_replication = source.lane == net::Lane::kReplication;
  silence_detector_.record_frame(source.peer.node_id, is_replication);
  if (storage_ && is_replication && peer_filter_.is_admitted(source.peer, *view_.metadata))
    record_peer_activity(source.peer.node_id);
}

void Shard::record_peer_activity(NodeId node) {
  storage_->replicas.record_message(node);
  // With unequal shard counts, the groups of the sending shard are on any local shard.
  if (!differently_sharded_nodes_.contains(node)) return;
  for (std::uint32_t index = 0; index < position_.count; ++index) {
    node_.get_shard(index).post_task([node](Shard& shard) {
      if (shard.storage_) shard.storage_->replicas.record_message(node);
    });
  }
}

void Shard::handle_protocol_frame(NodeId sender, GroupId group, const format::Frame& frame) {
  if (find_replica(group) == nullptr) return;
  storage_->replicas.record_message(sender);
  if (const Result<> result = storage_->replicas.handle_frame(sender, group, frame); !result) {
    log_warning("event=frame_rejected group={} sender={} reason={:?}", group, sender,
                result.error().message);
  }
}

void Shard::handle_message(const net::FrameSource& source, replica::ForwardedRequests message) {
  exchange_.handle_forwarded_requests(source.connection, std::move(message));
}

void Shard::handle_message(const net::FrameSource& source, replica::ForwardedReplies message) {
  silence_detector_.record_frame(source.peer.node_id, true);
  exchange_.handle_forwarded_replies(source.peer.node_id, std::move(message));
}

void Shard::handle_message(const net::FrameSource& source, const replica::ReplicaCall& message) {
  call_local_replica(
      message.group, message.arguments,
      [this, connection = source.connection, id = message.id](replica::CallResult result) {
        send_call_reply(connection, {id, std::move(result)});
      });
}

// Copying and checksumming a chunk of records would delay the shard's appends by about 0.5 ms.
void Shard::send_call_reply(net::ConnectionId connection, replica::ReplicaCallReply reply) {
  const FormatVersion version = replica::get_call_version(reply.result, peers_.format_level);
  reply.clear_newer_fields(version);
  if (!std::holds_alternative<replica::ReadRecords::Reply>(reply.result) &&
      !std::holds_alternative<replica::ReadSnapshotPart::Reply>(reply.result)) {
    return network_->send_reply(connection, format::encode_frame(reply, version));
  }
  encoding_queue_->submit_job(
      [reply = std::move(reply), version](io::Disk& /*disk*/) {
        return format::encode_frame(reply, version);
      },
      [this, connection](Buffer frame) { network_->send_reply(connection, std::move(frame)); });
}

void Shard::handle_message(const net::FrameSource& /*source*/, replica::ReplicaCallReply message) {
  caller_.handle_reply(std::move(message));
}

void Shard::handle_message(const net::FrameSource& source,
                           const replica::HeartbeatBundle& message) {
  const bool is_replaced = peer_filter_.is_disk_replaced(source.peer, *view_.metadata);
  if (!storage_ || !storage_->heartbeats.check_wal_position(source.peer, message, is_replaced))
    return;
  if (message.shard_count == position_.count) {
    differently_sharded_nodes_.erase(source.peer.node_id);
  } else {
    differently_sharded_nodes_.insert(source.peer.node_id);
  }
  record_peer_activity(source.peer.node_id);
  // Old metadata may name no node that is still in the cluster.
  if (view_.metadata->find_node(source.peer.node_id) == nullptr) {
    learn_peer_address(source.peer.node_id, source.peer.advertised_address);
    node_.call_agent([peer = source.peer](control::Agent& agent) { agent.handle_connected(peer); });
  }
  for (const vsr::Heartbeat& heartbeat : message.heartbeats) {
    if (may_lack_deletion(*view_.metadata, source.peer, heartbeat.group.topic)) continue;
    run_on_home_shard(heartbeat.group, [sender = source.peer.node_id, heartbeat](Shard& home) {
      if (home.storage_) home.storage_->replicas.handle_heartbeat({sender, heartbeat});
    });
  }
}

void Shard::handle_message(const net::FrameSource& /*source*/, const SilenceNotice& message) {
  silence_detector_.record_notice(message);
}

void Shard::handle_message(const net::FrameSource& source, HealthReport message) {
  if (health_monitor_ != nullptr) health_monitor_->handle_report(source, std::move(message));
}

void Shard::handle_message(const net::FrameSource& source, const replica::RollbackNotice& message) {
  if (message.process_id != identity_.process_id) return;
  node_.report_disk_rollback(
      fmt::format("node {} saw WAL position={} on shard {}, or a later disk of this node",
                  source.peer.node_id, message.witnessed_position, message.shard_index));
}

}  // namespace vrlog::node
