#include "control/agent.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "control/admin/arguments.h"
#include "control/agent/admin_client.h"
#include "control/agent/clone_check.h"
#include "control/agent/founding.h"
#include "control/agent/metadata_recovery.h"
#include "control/agent/partition_survey.h"
#include "control/agent/producer_ids.h"
#include "control/agent/settings_confirmer.h"
#include "control/agent/version_survey.h"
#include "control/primary/primary.h"

namespace vrlog::control {
namespace {

// The only operations of an AdminRequest that any node executes, and not just the control primary.
constexpr std::string_view kAttestationOperation = "node.attest_local_disk";
constexpr std::string_view kLoadOperation = "node.report_load";
constexpr std::string_view kGenerationsOperation = "node.report_peer_generations";

Result<std::vector<NodeId>> parse_node_ids(const std::string& arguments_json) {
  const Json json = TRY(parse_json(arguments_json));
  return TRY(Arguments::parse_object(json, "node_ids")).get_value<std::vector<NodeId>>("node_ids");
}

Result<std::string> parse_readiness_blocker(const std::string& result_json) {
  const Json json = TRY(parse_json(result_json));
  return TRY(Arguments::parse_object(json, "blocker")).get_value<std::string>("blocker");
}

// Connects the parts of an Agent, and passes each message to the part that handles it.
class NodeAgent final : public Agent, private ControlStateMachine::Listener {
 public:
  NodeAgent(AgentOptions options, io::EventLoop& loop, net::PeerNetwork& network, AgentHost& host)
      : transport_(options.node.id, options.node.format_versions.max, loop, network,
                   [this](Sender sender, Message message) {
                     dispatch_message(sender, std::move(message));
                   }),
        context_{.options = std::move(options),
                 .loop = loop,
                 .network = network,
                 .host = host,
                 .transport = transport_} {}

  std::unique_ptr<vsr::StateMachine> create_state_machine(vsr::StateMachineHost& host) override {
    return std::make_unique<ControlStateMachine>(host, static_cast<Listener&>(*this));
  }

  std::optional<io::Address> find_peer_address(NodeId node) const override {
    return discovery_.find_address(node);
  }

  Result<> handle_frame(const net::FrameSource& source, const format::Frame& frame) override {
    Message message = TRY(decode_message(frame));
    if (const Register* request = std::get_if<Register>(&message);
        request != nullptr && request->node.id != source.peer.node_id) {
      return make_error(ErrorCode::kPermissionDenied, "node {} cannot register node_id={}",
                        source.peer.node_id, request->node.id);
    }
    dispatch_message({source.peer.node_id, source.connection, source.peer.format_support.versions},
                     std::move(message));
    return {};
  }

  void handle_connected(const net::PeerIdentity& peer) override { discovery_.learn_peer(peer); }

  void handle_disconnected(const net::Disconnection& disconnection) override {
    if (!disconnection.was_connected) discovery_.handle_unreachable_node(disconnection.node);
    if (disconnection.lane != net::Lane::kRequest) return;
    session_.handle_disconnected(disconnection.node);
    transport_.handle_disconnected(disconnection);
  }

  void handle_requester_closed(net::ConnectionId connection) override {
    if (primary_) primary_->handle_connection_closed(connection);
  }

  Result<> check_identity_verified() const override {
    if (context_.may_register) return {};
    return make_error(ErrorCode::kUnavailable, "node {} has not started its replicas yet",
                      context_.get_node_id());
  }

  std::shared_ptr<const ClusterMetadata> get_metadata() const override {
    return cache_.get_published();
  }
  bool is_metadata_stored() const override { return cache_.is_stored(); }
  NodeId get_control_primary() const override { return session_.get_primary(); }
  const std::set<NodeId>& get_slow_nodes() const override { return session_.get_slow_nodes(); }
  void check_control_nodes(Function<void(Result<>)> on_done) override {
    control::check_control_nodes(context_, cache_, discovery_.make_contacts({}),
                                 discovery_.list_unregistered_nodes(), std::move(on_done));
  }
  AgentStatistics get_statistics() const override { return context_.statistics; }

  void report_group(GroupReport report) override { session_.report_group(std::move(report)); }
  void withdraw_group(GroupId group) override { session_.withdraw_group(group); }
  void report_replica_problem(GroupId group, std::string reason, ReplicaProblem code) override {
    session_.report_replica_problem(group, std::move(reason), code);
  }

  void refresh_leader(GroupId group) override {
    // An ordinary control failover ends sooner, and must not make all nodes ask each other.
    const Duration delay = 2ms * std::ssize(cache_.get_latest().nodes);
    // Each answer has all groups that its sender leads.
    const Duration size_delay =
        std::min<Duration>(50us * static_cast<std::int64_t>(leaders_.get_table().get_size()),
                           context_.options.control.session_timeout);
    if (context_.is_stopped || (session_.get_outage_duration() > delay &&
                                context_.get_time() >= session_.get_end_time() + size_delay))
      leaders_.look_up_leader(group);
  }

  void look_up_leader(GroupId group) override { leaders_.look_up_leader(group); }

  void allocate_producer_id(Function<void(Result<std::int64_t>)> on_done) override {
    producer_ids_.allocate_id(std::move(on_done));
  }

  void create_consumer_group_topic() override {
    if (get_metadata()->topics.contains(kConsumerGroupTopic) ||
        std::exchange(is_creating_consumer_topic_, true))
      return;
    call_admin("topic.create_consumer_offsets", nlohmann::json::object(),
               [this](const Result<nlohmann::json>&) { is_creating_consumer_topic_ = false; });
  }

  void call_admin_for_client(const std::string& operation, const nlohmann::json& arguments,
                             ClientCheck is_client_connected, AdminCallback on_done) override {
    if (operation == "cluster.init") {
      founding_.initialize_cluster(arguments, make_posting_callback(std::move(on_done)));
    } else if (operation == "cluster.recover_metadata") {
      offer_metadata(context_, cache_.get_latest(), discovery_.make_contacts({}), arguments,
                     make_posting_callback(std::move(on_done)));
    } else {
      admin_.call_operation(operation, arguments, std::move(is_client_connected),
                            make_posting_callback(std::move(on_done)));
    }
  }

  void call_admin_at_version(const std::string& operation, const nlohmann::json& arguments,
                             MetadataVersion base_version, AdminCallback on_done) override {
    admin_.call_operation(operation, arguments, base_version,
                          make_posting_callback(std::move(on_done)));
  }

  void confirm_topic_settings(const std::set<NodeId>& peers, SettingsCallback on_done) override {
    settings_confirmer_.confirm_settings(peers, std::move(on_done));
  }

  void request_readiness_blocker(Function<void(Result<std::string>)> on_done) override {
    const NodeId primary = session_.get_primary();
    if (primary == NodeId{} || context_.is_stopped)
      return on_done(make_error(ErrorCode::kUnavailable, "the node has no control session"));
    request_json(primary, {std::string(Primary::kReadinessOperation), "{}"},
                 context_.options.control.session_timeout / 2,
                 [on_done = std::move(on_done)](const Result<std::string>& result_json) mutable {
                   on_done(result_json.and_then(parse_readiness_blocker));
                 });
  }

  void request_attestation(NodeId node, const std::vector<NodeId>& stopped_nodes,
                           Function<void(Result<>)> on_done) override {
    transport_.call_node<Acknowledgement>(
        node,
        AdminRequest{.operation = std::string(kAttestationOperation),
                     .arguments_json = serialize_json({{"node_ids", stopped_nodes}})},
        context_.options.control.admin_timeout,
        [on_done = std::move(on_done)](const Result<Acknowledgement>& reply) mutable {
          on_done(reply ? Result<>() : tl::make_unexpected(reply.error()));
        });
  }

  void request_topics(NodeId node, Function<void(Result<PeerTopics>)> on_done) override {
    partition_survey_.request_topics(node, std::move(on_done));
  }

  void request_load(const std::vector<NodeId>& nodes, Duration timeout,
                    Function<void(Result<std::string>)> on_done) override {
    request_json(nodes.front(),
                 {std::string(kLoadOperation), serialize_json({{"node_ids", nodes}})}, timeout,
                 std::move(on_done));
  }

  void request_peer_generations(NodeId node, Function<void(Result<std::string>)> on_done) override {
    request_json(node, {.operation = std::string(kGenerationsOperation)},
                 context_.options.control.session_timeout, std::move(on_done));
  }

  void stop_reporting() override {
    context_.is_stopped = true;
    context_.has_released_storage = true;
    transport_.disable_loopback();
    follower_.start_following(session_.get_primary());
  }

  void set_has_predecessor(bool has_predecessor) override {
    follower_.set_has_predecessor(has_predecessor);
  }
  void sync_successor(Task on_done) override { follower_.sync_successor(std::move(on_done)); }

 private:
  AdminCallback make_posting_callback(AdminCallback on_done) {
    return [this, on_done = std::move(on_done)](Result<nlohmann::json> result) mutable {
      context_.loop.post_task(lifetime_.guard_callback(
          [on_done = std::move(on_done), result = std::move(result)]() mutable {
            on_done(std::move(result));
          }));
    };
  }

  using ReplyCallback = Function<void(ReplyBody)>;

  void start_primary(const ControlState& state, vsr::StateMachineHost& host) override {
    dependencies_.emplace(Primary::Dependencies{context_.get_node_id(), context_.options.control,
                                                state, host, context_.loop, transport_,
                                                context_.options.seeds.size()});
    create_primary();
  }

  void stop_primary() override {
    primary_.reset();
    survey_.reset();
    dependencies_.reset();
  }

  void handle_primary_tick() override {
    if (primary_) {
      primary_->handle_tick();
    } else if (dependencies_ && !survey_) {
      create_primary();
    }
  }

  void create_primary() {
    // The first entry of the log is the founding snapshot, so an empty log needs the local copy.
    if (dependencies_->state.get_metadata().version == MetadataVersion{} &&
        cache_.get_latest().version != MetadataVersion{1}) {
      discovery_.accept_founding_snapshot();
      return;
    }
    // After an ordinary failover, this node knows that the log has lost nothing.
    if (session_.is_recently_confirmed() &&
        cache_.get_latest().version <= dependencies_->state.get_metadata().version) {
      return activate_primary(std::nullopt);
    }
    survey_.emplace(context_, cache_.get_latest(),
                    [this](const NodeVersions& versions) { activate_primary(versions); });
  }

  void activate_primary(const std::optional<NodeVersions>& surveyed_versions) {
    primary_ = std::make_unique<Primary>(*dependencies_, cache_.get_latest(), leaders_.get_table());
    if (surveyed_versions) primary_->handle_cold_start(*surveyed_versions);
    session_.connect_to(context_.get_node_id());
  }

  bool is_primary() const { return primary_ && primary_->has_quorum(); }

  void request_json(NodeId node, AdminRequest request, Duration timeout,
                    Function<void(Result<std::string>)> on_done) {
    transport_.call_node<AdminReply>(
        node, std::move(request), timeout,
        [on_done = std::move(on_done)](const Result<AdminReply>& reply) mutable {
          on_done(reply.map([](const AdminReply& body) { return body.result_json; }));
        });
  }

  void dispatch_message(Sender sender, Message message) {
    std::visit([&](auto& value) { this->handle_message(sender, std::move(value)); }, message);
  }

  void handle_message(Sender sender, const Register& request) {
    if (is_primary()) {
      primary_->handle_register(sender, request);
    } else {
      redirect_session(sender, request.session_id);
    }
  }

  void handle_message(Sender sender, const Heartbeat& heartbeat) {
    if (!primary_ || !primary_->can_keep_sessions() ||
        !primary_->handle_heartbeat(sender, heartbeat))
      redirect_session(sender, heartbeat.session_id);
  }

  void redirect_session(Sender sender, std::uint64_t session_id) {
    transport_.send_reply(sender,
                          SessionEnd{.session_id = session_id,
                                     .contacts = discovery_.make_contacts(session_.get_primary())});
  }

  void handle_message(Sender sender, const Update& update) {
    session_.handle_update(sender.node, update);
    follower_.handle_update(update);
  }
  void handle_message(Sender sender, const SessionStart& start) {
    session_.handle_start(sender.node, start);
  }
  void handle_message(Sender sender, const SessionEnd& end) {
    session_.handle_end(sender.node, end);
    follower_.renew_subscription();
  }
  void handle_message(Sender sender, CallReply reply) {
    transport_.handle_reply(sender.node, std::move(reply));
  }

  void handle_message(Sender sender, const Call& call) {
    auto on_reply =
        lifetime_.guard_callback([this, sender, call_id = call.call_id](ReplyBody body) {
          transport_.send_reply(sender, CallReply{call_id, std::move(body)});
        });
    if (transport_.is_incompatible(sender) && !std::holds_alternative<DiscoverRequest>(call.body)) {
      return on_reply(make_incompatibility_failure(sender.node, call.body));
    }
    std::visit(
        [&](const auto& request) { this->handle_call(sender, request, std::move(on_reply)); },
        call.body);
  }

  void handle_call(Sender /*caller*/, const DiscoverRequest& request, ReplyCallback on_reply) {
    on_reply(discovery_.handle_discover(request, session_.get_primary()));
  }

  void handle_call(Sender caller, const ReserveRequest& request, ReplyCallback on_reply) {
    const Result<> result = founding_.handle_reserve(caller.node, request);
    on_reply(result ? ReplyBody(Acknowledgement{}) : make_failure(result.error()));
  }

  void handle_call(Sender /*caller*/, const FoundRequest& request, ReplyCallback on_reply) {
    if (request.snapshot.version <= MetadataVersion{1}) {
      founding_.handle_found(request, std::move(on_reply));
    } else if (is_primary()) {
      const ClusterMetadata& committed = dependencies_->state.get_metadata();
      if (dependencies_->host.get_format_version() < committed.get_format_version())
        publish_to_control_nodes(context_, cache_, committed);
      primary_->recover_metadata(request.snapshot, std::move(on_reply));
    } else {
      on_reply(Failure{FailureCode::kUnavailable, "the node is not the control primary"});
    }
  }

  void handle_call(Sender /*caller*/, const ReportRequest& /*request*/, ReplyCallback on_reply) {
    ReportSet reports = session_.make_full_report();
    if (is_primary() && primary_->get_history_guard().is_behind())
      reports.replica_problems[kControlGroup] = primary_->get_history_guard().describe_problem();
    on_reply(std::move(reports));
  }

  void handle_call(Sender caller, const AdminRequest& request, ReplyCallback on_reply) {
    if (request.operation == kAttestationOperation) {
      // Release 1.6.0 sends no arguments, and ignores them.
      const Result<std::vector<NodeId>> stopped_nodes =
          request.arguments_json.empty() ? std::vector<NodeId>()
                                         : parse_node_ids(request.arguments_json);
      if (!stopped_nodes) return on_reply(make_failure(stopped_nodes.error()));
      context_.host.attest_disk(
          *stopped_nodes, [on_reply = std::move(on_reply)](const Result<>& result) mutable {
            on_reply(result ? ReplyBody(Acknowledgement{}) : make_failure(result.error()));
          });
    } else if (request.operation == kGenerationsOperation) {
      const Result<std::string> report = context_.host.report_peer_generations();
      on_reply(report ? ReplyBody(AdminReply{.result_json = *report})
                      : make_failure(report.error()));
    } else if (request.operation == kLoadOperation) {
      const Result<std::vector<NodeId>> nodes = parse_node_ids(request.arguments_json);
      if (!nodes) return on_reply(make_failure(nodes.error()));
      context_.host.report_load(*nodes, [on_reply = std::move(on_reply)](std::string text) mutable {
        on_reply(AdminReply{.result_json = std::move(text)});
      });
    } else if (request.operation == kSnapshotOperation) {
      on_reply(make_snapshot_reply(*cache_.get_published(), request));
    } else if (request.operation == kAdoptOperation) {
      adopt_metadata(context_, cache_, caller.node, request.base_version);
      on_reply(Acknowledgement{});
    } else if (request.operation == PartitionSurvey::kOperation) {
      on_reply(partition_survey_.make_reply(request));
    } else if (request.operation == SettingsConfirmer::kOperation) {
      on_reply(settings_confirmer_.make_reply());
    } else if (request.operation == MetadataFollower::kWaitOperation) {
      cache_.expedite_version(request.base_version);
      cache_.wait_for_version(
          request.base_version, [this, on_reply = std::move(on_reply)]() mutable {
            context_.host.wait_until_applied(
                [on_reply = std::move(on_reply)]() mutable { on_reply(Acknowledgement{}); });
          });
    } else if (is_primary() && request.operation == MetadataFollower::kSubscribeOperation) {
      on_reply(primary_->add_subscriber(caller, request.base_version));
    } else if (is_primary() && request.operation == Primary::kReadinessOperation) {
      on_reply(primary_->check_readiness(caller.node));
    } else if (is_primary()) {
      primary_->handle_admin(caller.node, request, std::move(on_reply));
    } else {
      on_reply(Failure{FailureCode::kUnavailable, "the node is not the control primary"});
    }
  }

  Lifetime lifetime_;
  Transport transport_;
  AgentContext context_;
  MetadataCache cache_{context_};
  CloneCheck clone_check_{context_, cache_};
  ProducerIdAllocator producer_ids_{context_, cache_};
  Discovery discovery_{context_, cache_};
  Founding founding_{context_, cache_, discovery_};
  LeaderTracker leaders_{context_, cache_};
  Session session_{context_, cache_, discovery_, leaders_};
  PartitionSurvey partition_survey_{context_, cache_, session_};
  SettingsConfirmer settings_confirmer_{context_, cache_, session_};
  MetadataFollower follower_{context_, cache_, discovery_};
  AdminClient admin_{context_, cache_, discovery_, session_, follower_};
  bool is_creating_consumer_topic_ = false;
  // Present while the local replica of the control group leads.
  std::optional<Primary::Dependencies> dependencies_;
  std::optional<VersionSurvey> survey_;
  std::unique_ptr<Primary> primary_;
};

}  // namespace

std::unique_ptr<Agent> Agent::create_agent(AgentOptions options, io::EventLoop& loop,
                                           net::PeerNetwork& network, AgentHost& host) {
  return std::make_unique<NodeAgent>(std::move(options), loop, network, host);
}

}  // namespace vrlog::control
