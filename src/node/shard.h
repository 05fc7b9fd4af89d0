#pragma once

#include "kafka/server.h"
#include "node/cluster_view.h"
#include "node/freshness/peer_generations.h"
#include "node/freshness/wait_logger.h"
#include "node/health/messages.h"
#include "node/kafka_backend.h"
#include "node/routing/router.h"
#include "node/silence_detector.h"
#include "node/silence_notice.h"
#include "node/volumes/heartbeat_exchange.h"
#include "node/volumes/shard_replicas.h"

namespace vrlog::node {

class HealthMonitor;

// In a larger cluster, a node checks only the nodes that share a group with it.
inline constexpr std::size_t kMaxFullyCheckedNodeCount = 16;

// Everything that runs on one event loop: clients, peer connections, routes and replicas.
class Shard final : net::PeerHost, RequestHandler {
 public:
  Shard(const NodeOptions& options, const net::PeerIdentity& identity,
        net::PeerNetwork::Shard position, io::EventLoop& loop, NodeServices& node);

  // Blocks. The replicas start with the first apply_metadata.
  Result<> open_storage(const std::vector<ShardVolume>& volumes);
  void set_boot_position(storage::WalPosition position) {
    storage_->heartbeats.set_boot_position(position);
  }
  void release_storage(Task on_released);
  void destroy_storage() { storage_.reset(); }

  // Thread-safe.
  void post_task(Function<void(Shard&)> task) {
    loop_.post_task([this, task = std::move(task)]() mutable { task(*this); });
  }

  // Gives a new frontend all that was broadcast before it existed. Call it on the loop of source.
  void copy_published_state(Shard& source);
  void apply_metadata(std::shared_ptr<const control::ClusterMetadata> metadata);
  void apply_leaders(const std::vector<control::LeaderInfo>& changes);
  void apply_down_nodes(std::set<NodeId> down_nodes);
  // See kafka::Server.
  void move_clients(std::set<NodeId> avoided_nodes, bool should_shed);
  void apply_peer_generations(std::shared_ptr<const PeerGenerations> generations);
  void set_format_level(FormatVersion level);
  // Sends messages at revert.format_floor until the metadata reaches revert.metadata_version.
  void apply_missed_revert(control::MissedRevert revert);

  const NodeOptions& get_options() const { return options_; }
  io::EventLoop& get_loop() const { return loop_; }
  // Returns null on a frontend, and once the storage is released.
  ShardReplicas* get_replicas() { return storage_ ? &storage_->replicas : nullptr; }
  std::size_t get_index() const { return position_.index; }
  const ClusterView& get_view() const { return view_; }
  net::PeerNetwork& get_network() { return *network_; }
  const net::PeerSender& get_peer_sender() const { return peers_; }
  RequestExchange& get_exchange() { return exchange_; }
  replica::AdmissionPacer& get_pacer() { return pacer_; }
  Router& get_router() { return router_; }
  replica::ReplicaCaller& get_caller() { return caller_; }
  KafkaBackend& get_backend() { return backend_; }
  kafka::Server& get_server() { return *server_; }
  // Only that of shard 0 watches any node.
  SilenceDetector& get_silence_detector() { return silence_detector_; }
  // Only shard 0 has one.
  void set_health_monitor(HealthMonitor& monitor) { health_monitor_ = &monitor; }
  const HealthMonitor* get_health_monitor() const { return health_monitor_; }
  // See NodeStatistics::shards.
  std::vector<ShardStatistics> list_statistics() const;
  // Returns the nodes that this shard has a replication connection to.
  std::vector<NodeId> list_replica_peers() const;
  // Returns all other nodes of a small cluster, or else list_replica_peers().
  std::vector<NodeId> list_checked_peers() const;
  // The limit of this shard's own WAL. A frontend has none, and is given that of a shard.
  std::size_t get_max_command_size() const { return max_command_size_; }
  void set_max_command_size(std::size_t size) { max_command_size_ = size; }

 private:
  // The parts that need the data directories.
  struct Storage {
    Storage(const AssignmentFollower::Dependencies& dependencies, const net::PeerSender& peers,
            const std::vector<ShardVolume>& volumes);

    ShardReplicas replicas;
    HeartbeatExchange heartbeats;
    FreshnessWaitLogger wait_logger;
    std::unique_ptr<io::Timer> tick_timer;
  };

  // net::PeerHost
  std::optional<io::Address> find_peer_address(NodeId node) override;
  void pass_peer_socket(std::uint32_t shard_index, std::unique_ptr<io::Socket> socket) override;
  Result<> handle_frame(const net::FrameSource& source, const format::Frame& frame) override;
  void handle_partial_frame(const net::FrameSource& source) override;
  void handle_connected(const net::PeerIdentity& peer, net::Lane lane) override;
  void handle_disconnected(const net::Disconnection& disconnection) override;
  void handle_requester_closed(net::ConnectionId connection) override;

  // RequestHandler
  void execute_request(replica::RoutedRequest& request,
                       replica::ReplyAddress reply_address) override;
  void handle_replies(std::vector<replica::RoutedReply>& replies) override {
    router_.handle_replies(replies);
  }

  void record_peer_activity(NodeId node);
  void handle_protocol_frame(NodeId sender, GroupId group, const format::Frame& frame);
  void handle_message(const net::FrameSource& source, replica::ForwardedRequests message);
  void handle_message(const net::FrameSource& source, replica::ForwardedReplies message);
  void handle_message(const net::FrameSource& source, const replica::ReplicaCall& message);
  void handle_message(const net::FrameSource& source, replica::ReplicaCallReply message);
  void handle_message(const net::FrameSource& source, const replica::HeartbeatBundle& message);
  void handle_message(const net::FrameSource& source, const replica::RollbackNotice& message);
  void handle_message(const net::FrameSource& source, const SilenceNotice& message);
  void handle_message(const net::FrameSource& source, HealthReport message);

  // Runs action(shard) on the shard of group: at once if that is this shard.
  template <typename Action>
  void run_on_home_shard(GroupId group, Action action);
  template <typename Action>
  void post_to_all_loops(const Action& action);
  replica::HostedReplica* find_replica(GroupId group) const;
  void call_local_replica(GroupId group, const replica::CallArguments& arguments,
                          replica::CallCallback on_done);
  void send_call_reply(net::ConnectionId connection, replica::ReplicaCallReply reply);
  std::vector<NodeId> list_candidates(GroupId group);
  void check_peers(Task on_done);
  void record_reset(const net::Disconnection& disconnection);
  void handle_tick();
  void learn_peer_address(NodeId node, const io::Address& address);

  const NodeOptions& options_;
  const net::PeerIdentity& identity_;
  net::PeerNetwork::Shard position_;
  io::EventLoop& loop_;
  NodeServices& node_;
  ClusterView view_;
  std::set<NodeId> avoided_nodes_;
  bool should_shed_ = false;
  // The peers whose last HeartbeatBundle had another shard count.
  std::set<NodeId> differently_sharded_nodes_;
  // Of the peers that send heartbeats and that the metadata lacks. Shard 0 asks the agent instead.
  std::map<NodeId, io::Address> learned_addresses_;
  SilenceDetector silence_detector_{options_.node_id, options_.tick_interval,
                                    options_.replica.failure_timeout};
  PeerGenerationFilter peer_filter_;
  HealthMonitor* health_monitor_ = nullptr;
  std::size_t max_command_size_ = 0;
  std::unique_ptr<net::PeerNetwork> network_;
  FormatVersion format_level_;
  net::PeerSender peers_;
  std::unique_ptr<io::DiskQueue> encoding_queue_ =
      loop_.create_disk_queue(io::DiskPriority::kDecompression);
  RequestExchange exchange_;
  Router router_;
  replica::ReplicaCaller caller_;
  replica::AdmissionPacer pacer_{loop_};
  // Null on a frontend, and after release_storage.
  std::unique_ptr<Storage> storage_;
  bool is_released_ = false;
  // Freeing entry caches and replicated state would stall the clients of a released shard.
  std::vector<std::shared_ptr<const void>> released_objects_;
  KafkaBackend backend_;
  std::unique_ptr<kafka::Server> server_;
};

}  // namespace vrlog::node
