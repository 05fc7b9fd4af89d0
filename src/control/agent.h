#pragma once

#include <nlohmann/json_fwd.hpp>

#include <functional>

#include "control/metadata.h"
#include "control/options.h"
#include "control/reports.h"
#include "net/peer_network.h"
#include "vsr/state_machine.h"

namespace vrlog::control {

inline constexpr const char* kRequiredVersionKey = "required_version";

// Returns whether the client of an admin operation can still be waiting for the response.
using ClientCheck = std::function<bool()>;

// The answer to a change that was not started, because its ClientCheck returned false.
inline tl::unexpected<Error> make_closed_client_error() {
  return make_error(ErrorCode::kUnavailable, "the client has closed its side of the connection");
}

// The names of the Agent's node-wide files.
inline constexpr std::string_view kMetadataFileName = "metadata";
inline constexpr std::array<std::string_view, 2> kMetadataBaseFileNames{"metadata-base-0",
                                                                        "metadata-base-1"};
inline constexpr std::string_view kProducerIdFileName = "producer-ids";

// What an Agent needs from its node. No method may call the Agent before it returns.
class AgentHost {
 public:
  virtual ~AgentHost() = default;

  // Atomically replaces a node-wide file. content is one frame, or empty to remove the file.
  virtual void write_node_file(std::string_view name, Buffer content, Task on_durable) = 0;
  // Stores cluster_id in the node record and passes it to every PeerNetwork.
  virtual void join_cluster(ClusterId cluster_id, Task on_durable) = 0;
  // Called for each registration, in which it replaces AgentOptions::node.max_command_size.
  virtual std::uint32_t get_max_command_size() = 0;
  // Called for each heartbeat.
  virtual NodeReport get_node_report() = 0;

  // Versions increase. Every change to an assignment that includes or included this node is durable
  // here before it is published, so no later boot sees an older assignment of a local replica.
  virtual void publish_metadata(std::shared_ptr<const ClusterMetadata> metadata) = 0;
  // Runs on_done once no thread serves clients from metadata that an earlier call has replaced.
  virtual void wait_until_applied(Task on_done) { on_done(); }
  // The control primary has just confirmed that the published topics and users are the latest.
  virtual void confirm_topic_settings() {}
  // A control primary is reachable, but its release cannot confirm the metadata of this process.
  virtual void expect_metadata() {}
  // The partition counts in a peer's metadata, which is newer than the published one, or
  // UINT32_MAX for a topic that may have grown unnoticed. Each replaces the topic's earlier count.
  // The first answer of any peer causes a call, also without counts.
  virtual void publish_partition_counts(std::map<TopicId, std::uint32_t> /*counts*/) {}
  // Metadata that cannot be published yet, because a write of the file does not complete.
  virtual void publish_unstored_metadata(std::shared_ptr<const ClusterMetadata> /*metadata*/) {}
  // Each element replaces the leader table's entry for its group.
  virtual void publish_leaders(std::vector<LeaderInfo> changes) = 0;
  // Replaces the set of nodes that control_primary considers down. It is empty while no control
  // primary is reachable.
  virtual void publish_down_nodes(std::set<NodeId> down_nodes, NodeId control_primary) = 0;
  // While is_failed, the control primary serves other nodes but gets no report from this one, which
  // should therefore leave its groups to other primaries.
  virtual void publish_control_link_failure(bool /*is_failed*/) {}
  // Until its metadata includes revert, the node must send no message above revert.format_floor.
  virtual void publish_missed_revert(MissedRevert revert) = 0;

  // The cluster refuses this node (kRefused or kUnsupportedVersion). The node must stop.
  virtual void handle_join_refusal(const Error& error) = 0;
  // The control group has heard a WAL position above boot_wal_positions from this DiskId. The node
  // must mark its directory as restored and boot again. The Agent does nothing more.
  virtual void handle_disk_rollback(const std::string& reason) = 0;
  // An operator states that this node's disk was not rolled back.
  virtual void attest_disk(const std::vector<NodeId>& stopped_nodes,
                           Function<void(Result<>)> on_done) = 0;
  // Returns the generations of other nodes' disks that this node has stored, as JSON text.
  virtual Result<std::string> report_peer_generations() = 0;
  // Merges the recent load of nodes, which include this one, into JSON text.
  virtual void report_load(const std::vector<NodeId>& nodes,
                           Function<void(std::string)> on_done) = 0;
};

struct AgentOptions {
  NodeRegistration node;
  std::vector<io::Address> seeds;
  // From the node record.
  ClusterId cluster_id;
  std::vector<std::uint64_t> boot_wal_positions;
  // The previous process of this disk is known to have run on this machine.
  bool has_local_predecessor = false;
  // The content of the node-wide files at boot; empty for one that is missing or damaged.
  Buffer metadata_file;
  std::array<Buffer, 2> metadata_base_files;
  Buffer producer_id_file;
  ControlOptions control;
};

// What the metadata of a peer says about deletions.
struct PeerTopics {
  MetadataVersion version;
  TopicId next_topic_id;
  std::set<TopicId> live_topics;

  bool is_deleted(TopicId topic) const {
    return topic < next_topic_id && !live_topics.contains(topic);
  }
};

struct AgentStatistics {
  std::uint64_t session_count = 0;
  std::uint64_t delta_count = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t leader_lookup_count = 0;
};

// A node's part of the control plane. It lives on shard 0, and exchanges frames of
// FrameFamily::kControl with other Agents on Lane::kRequest; it needs no RequestRouter.
class Agent {
 public:
  using AdminCallback = Function<void(Result<nlohmann::json>)>;
  using SettingsCallback = Function<void(std::optional<std::set<NodeId>> checked_nodes)>;

  // Starts to work in the loop's next iteration. get_metadata() holds the cached metadata at once;
  // that version is not published.
  static std::unique_ptr<Agent> create_agent(AgentOptions options, io::EventLoop& loop,
                                             net::PeerNetwork& network, AgentHost& host);

  virtual ~Agent() = default;

  // Returns the state machine for the local replica of kControlGroup. At most one exists at a time.
  // Destroy it before the Agent.
  virtual std::unique_ptr<vsr::StateMachine> create_state_machine(vsr::StateMachineHost& host) = 0;

  // Shard 0's net::PeerHost passes these on: control frames, and the other events of every lane.
  virtual std::optional<io::Address> find_peer_address(NodeId node) const = 0;
  virtual Result<> handle_frame(const net::FrameSource& source, const format::Frame& frame) = 0;
  virtual void handle_connected(const net::PeerIdentity& peer) = 0;
  virtual void handle_disconnected(const net::Disconnection& disconnection) = 0;
  virtual void handle_requester_closed(net::ConnectionId connection) = 0;

  // Returns kUnavailable while another process may still run as this node at its registered
  // address. No replica may start then; the Agent publishes the metadata afterwards.
  virtual Result<> check_identity_verified() const = 0;

  // The last published metadata. Never null.
  virtual std::shared_ptr<const ClusterMetadata> get_metadata() const = 0;
  // Whether the node's file has all metadata that the Agent has received.
  virtual bool is_metadata_stored() const = 0;
  // Returns the control primary that this process is registered with now, or NodeId{}.
  virtual NodeId get_control_primary() const = 0;
  // Fails if a peer has named other control nodes, from newer metadata than this node's. The node
  // first adopts that metadata if it can, and the next call then succeeds.
  virtual void check_control_nodes(Function<void(Result<>)> on_done) = 0;
  // Returns the nodes that have declared themselves slow, as a control primary last listed them.
  virtual const std::set<NodeId>& get_slow_nodes() const = 0;
  virtual AgentStatistics get_statistics() const = 0;

  // Call it when a local replica starts to serve as primary and whenever the report changes; for
  // stored_size, about once a second is enough. An unchanged report costs one map lookup.
  virtual void report_group(GroupReport report) = 0;
  // The local replica no longer leads group.
  virtual void withdraw_group(GroupId group) = 0;
  // Sets why the local replica of group is not voting or has no primary, for `cluster status`. An
  // empty reason clears it.
  virtual void report_replica_problem(GroupId group, std::string reason,
                                      ReplicaProblem code = ReplicaProblem::kOther) = 0;
  // A client or the router needs the leader of group. While no control primary is reachable, the
  // Agent asks the group's replicas, at a limited rate. Otherwise it does nothing.
  virtual void refresh_leader(GroupId group) = 0;
  // The known leader epoch of group is outdated. The Agent asks the replicas in any case.
  virtual void look_up_leader(GroupId group) = 0;

  // Reports an ID that the cluster has never issued. It needs no control quorum once the node has
  // registered with its present disk. on_done may run inside the call.
  virtual void allocate_producer_id(Function<void(Result<std::int64_t>)> on_done) = 0;
  // Starts to create kConsumerGroupTopic, unless it exists or is being created.
  virtual void create_consumer_group_topic() = 0;

  // Runs a control operation of docs/reference/admin-api.md; kNotFound for any other name. A change
  // is published on this node before on_done runs, which is never inside the call.
  void call_admin(const std::string& operation, const nlohmann::json& arguments,
                  AdminCallback on_done) {
    call_admin_for_client(operation, arguments, [] { return true; }, std::move(on_done));
  }
  // Like call_admin. It undoes no change that is made after is_client_connected has become false.
  virtual void call_admin_for_client(const std::string& operation, const nlohmann::json& arguments,
                                     ClientCheck is_client_connected, AdminCallback on_done) = 0;
  // Like call_admin, unless the operation's subject may have changed after base_version. The
  // operation then does not run, and its result has only kRequiredVersionKey, the base_version for
  // another attempt.
  virtual void call_admin_at_version(const std::string& operation, const nlohmann::json& arguments,
                                     MetadataVersion base_version, AdminCallback on_done) = 0;
  // Runs on_done once every change of a topic that was acknowledged before this call is published,
  // or with nullopt if the control primary does not confirm that. checked_nodes are known to have
  // no change that the control group has lost in a restore. The call starts that check for peers.
  virtual void confirm_topic_settings(const std::set<NodeId>& peers, SettingsCallback on_done) = 0;
  // Asks the control primary why no member of this node's groups may stop now. The result is empty
  // if any one may, and kNotFound if the release of the control primary lacks the operation.
  // on_done may run inside the call.
  virtual void request_readiness_blocker(Function<void(Result<std::string>)> on_done) = 0;
  // Calls AgentHost::attest_disk on node, which may be this one. It needs no control quorum.
  virtual void request_attestation(NodeId node, const std::vector<NodeId>& stopped_nodes,
                                   Function<void(Result<>)> on_done) = 0;
  // Calls AgentHost::report_peer_generations on node. It needs no control quorum.
  virtual void request_peer_generations(NodeId node,
                                        Function<void(Result<std::string>)> on_done) = 0;
  // Fails unless node answers. The result has only a version if its metadata is not newer than
  // this node's, or its release precedes 1.5. It needs no control quorum.
  virtual void request_topics(NodeId node, Function<void(Result<PeerTopics>)> on_done) = 0;
  // Calls AgentHost::report_load on nodes.front(). It needs no control quorum.
  virtual void request_load(const std::vector<NodeId>& nodes, Duration timeout,
                            Function<void(Result<std::string>)> on_done) = 0;

  // The node leaves its data directory to a successor process. The Agent writes no more files and
  // sends no more heartbeats or reports. call_admin keeps working, and later metadata is published
  // without being durable, so no replica may act on it.
  virtual void stop_reporting() = 0;
  // The successor is about to get the clients. Runs on_done once it has the published metadata, or
  // has failed to confirm that. Each later change is also published there before it is reported.
  // Before stop_reporting, it only runs on_done.
  virtual void sync_successor(Task on_done) = 0;
  // While a predecessor still has clients, changes are reported late, by at most session_timeout.
  virtual void set_has_predecessor(bool has_predecessor) = 0;
};

}  // namespace vrlog::control
