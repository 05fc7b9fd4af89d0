#include "node/node.h"

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "control/admin/arguments.h"
#include "control/text.h"
#include "format/features.h"
#include "node/client_migration.h"
#include "node/clients/client_distributor.h"
#include "node/cluster_verifier.h"
#include "node/condition_waiter.h"
#include "node/deletion_confirmer.h"
#include "node/directory_check.h"
#include "node/directory_usage.h"
#include "node/fork_resolution.h"
#include "node/format_levels.h"
#include "node/freshness/attestation.h"
#include "node/freshness/boot_positions.h"
#include "node/freshness/peer_generations.h"
#include "node/health/health_monitor.h"
#include "node/load/load_survey.h"
#include "node/load_meter.h"
#include "node/node_status.h"
#include "node/node_volumes.h"
#include "node/preflight_peers.h"
#include "node/problem_monitor.h"
#include "node/record_operations.h"
#include "node/replica_scan.h"
#include "node/restore_confirmation.h"
#include "node/salvage_operations.h"
#include "node/schemas.h"
#include "node/shard_conditions.h"
#include "node/topic_promotion.h"
#include "node/transfer_meter.h"
#include "replica/lifecycle/superseded_copy.h"

namespace vrlog::node {
namespace {

// A checkpoint only shortens the successor's boot, so a slow one is not awaited.
constexpr Duration kFinalCheckpointTimeout = 1400ms;

constexpr std::array<std::string_view, 3> kOperationsWithoutArguments{
    "node.status", "node.resolve_forks", "cluster.verify"};

Buffer find_node_file(const storage::DataDirectory& directory, std::string_view name) {
  const auto found = directory.files.find(std::string(name));
  return found == directory.files.end() ? Buffer() : found->second.content;
}

// The control group then refuses a revert below the version that several directories need.
format::VersionRange get_registered_versions(const NodeOptions& options) {
  format::VersionRange versions = options.format_versions;
  if (options.data_directories.size() > 1)
    versions.min = std::max(versions.min, get_first_version(Feature::kVolumes));
  return versions;
}

void start_final_checkpoints(Shard& shard, Task on_done) {
  // The clients of a group that no other member has taken over wait until the successor has booted.
  const auto describe_urgency = [](const replica::HostedReplica& replica) {
    return replica.is_leading() ? "it leads" : "";
  };
  auto start_checkpoints = [&shard,
                            on_done = std::move(on_done)](const std::string& urgency) mutable {
    scan_replicas(
        shard,
        [is_urgent = !urgency.empty()](replica::HostedReplica& replica, const auto& /*set*/) {
          replica.stop_admitting();
          replica.get_checkpointer().start_final_checkpoint(is_urgent);
        },
        [on_done = std::move(on_done)](bool /*is_complete*/) mutable { on_done(); });
  };
  find_replica_problem(shard, describe_urgency, std::move(start_checkpoints));
}

class RunningNode final : public Node, NodeServices, control::AgentHost {
 public:
  RunningNode(NodeOptions options, io::EventLoop& loop, NodeEnvironment& environment)
      : options_(std::move(options)),
        loop_(loop),
        environment_(environment),
        shards_{loop},
        all_shards_{loop} {
    options_.kafka.node_id = options_.node_id;
    options_.kafka.node_connection_count = std::make_shared<std::atomic_uint64_t>();
    options_.kafka.producer_arrivals =
        std::make_shared<kafka::ProducerArrivals>(loop.get_monotonic_time());
    options_.replica.readable_versions = options_.format_versions;
  }

  // The control group's state machine must not outlive the agent, nor the agent the network.
  ~RunningNode() override {
    for (const auto& shard : shards_.shards) shard->destroy_storage();
  }

  Result<> start_shards(const std::vector<io::EventLoop*>& loops, storage::VolumeSet& volumes,
                        BootPositions boot_positions, bool are_generations_lost) {
    boot_positions_ = std::move(boot_positions);
    boot_positions_.finish_boot(volumes.directories);
    const storage::DataDirectory& directory = volumes.directories.front();
    const std::uint32_t shard_count = directory.node.shard_count;
    identity_ = {.cluster_id = directory.node.cluster_id,
                 .node_id = options_.node_id,
                 .disk_id = directory.node.disk_id,
                 .process_id = net::make_process_id(storage::get_disk_generation(directory),
                                                    loop_.generate_random()),
                 .advertised_address = options_.peer_advertised_address,
                 .build_version = options_.build_version,
                 .build_id = options_.build_id,
                 .format_support = directory.options.support};
    TRY(volumes_.open_volumes(options_.list_data_directories(), volumes,
                              std::span(loops).first(shard_count)));
    store_ = volumes_.get_store();
    store_->start_scrubbing(options_.scrub_interval);
    BootPositions::adopt_file(directory, *store_);

    options_.kafka.max_connection_count *= options_.can_add_frontends ? shard_count : loops.size();
    control::NodeReport report{.volumes = boot_positions_.get_volumes()};
    for (std::uint32_t index = 0; index < loops.size(); ++index) {
      create_shard(*loops[index], shard_count);
      if (index >= shard_count) continue;
      shards_.shards.push_back(all_shards_.shards.back());
      exchanges_.push_back(&get_shard(index).get_exchange());
      report.wal_positions.push_back(0);
      for (const storage::DataDirectory& volume : volumes.directories)
        report.wal_positions.back() += volume.shards[index].wal_position;
    }
    Shard& first_shard = get_shard(0);
    levels_.emplace(shards_, all_shards_, *store_, report);
    verifier_.emplace(loop_, first_shard.get_caller(), first_shard.get_view());
    agent_ =
        control::Agent::create_agent(make_agent_options(directory, boot_positions_.get_positions()),
                                     loop_, first_shard.get_network(), *this);
    for (Shard* shard : shards_.shards) {
      TRY(shard->open_storage(volumes_.list_shard_volumes(volumes, shard->get_index())));
      if (const auto position = boot_positions_.find_initial_position(shard->get_index()))
        shard->set_boot_position(*position);
    }
    for (Shard* shard : all_shards_.shards) {
      if (shard->get_replicas() == nullptr) shard->set_max_command_size(get_max_command_size());
      shard->get_exchange().connect_shards(exchanges_);
      shard->set_format_level(directory.node.format_level);
    }
    load_peer_generations(directory, are_generations_lost);
    problem_monitor_.emplace(all_shards_, volumes_, environment_, *agent_,
                             [this] { publish_draining(); });
    readiness_.emplace(shards_, *problem_monitor_);
    client_migration_.emplace(options_, identity_.process_id, all_shards_);
    health_monitor_.emplace(
        options_, identity_.process_id, all_shards_, *agent_,
        StoredSlowState(environment_.get_volatile_memory(), directory.options.path),
        [this] { publish_draining(); });
    first_shard.set_health_monitor(*health_monitor_);
    load_survey_.emplace(options_, all_shards_, *agent_, load_);
    distributor_.emplace(options_, all_shards_, environment_.get_loop_pool(),
                         std::bind_front(&RunningNode::add_frontend, this));
    TRY(first_shard.get_network().start_listening(options_.peer_listen_address));
    if (agent_->check_identity_verified()) {
      for (Shard* shard : all_shards_.shards) shard->apply_metadata(agent_->get_metadata());
    }
    return {};
  }

  Result<> start_accepting_clients() override {
    expect_metadata();
    client_listener_ = TRY(loop_.get_network().listen_on(
        options_.kafka_listen_address, io::StreamKind::kClient,
        [this](std::unique_ptr<io::Socket> socket) {
          distributor_->assign_client([socket = std::move(socket)](Shard& shard) mutable {
            shard.get_server().adopt_socket(std::move(socket));
          });
        }));
    return {};
  }

  void call_admin_for_client(const std::string& operation, const nlohmann::json& arguments,
                             control::ClientCheck is_client_connected,
                             AdminCallback on_done) override {
    if (std::ranges::count(kOperationsWithoutArguments, operation) > 0) {
      if (const auto parsed = control::Arguments::parse_object(arguments, ""); !parsed)
        return on_done(tl::make_unexpected(parsed.error()));
    }
    if (operation == "node.status") {
      readiness_->check_readiness(
          *agent_, [this, on_done = std::move(on_done)](Readiness readiness) mutable {
            collect_node_status(shards_, options_, *agent_, make_storage_report(),
                                std::move(readiness), volumes_.list_statuses(), std::move(on_done));
          });
    } else if (operation == "topic.alter") {
      alter_topic(shards_, *agent_, options_.control.record_deletion_delay, arguments,
                  std::move(is_client_connected), std::move(on_done));
    } else if (operation == "topic.promote") {
      promoter_.promote_topic(*agent_, arguments, std::move(is_client_connected),
                              std::move(on_done));
    } else if (operation == "partition.undelete_records") {
      undelete_records(shards_, arguments, std::move(on_done));
    } else if (operation == "node.confirm_restore") {
      confirm_restore(shards_, *agent_, arguments, std::move(on_done));
    } else if (operation == "node.attest_disk") {
      attest_disks(*agent_, arguments, std::move(on_done));
    } else if (operation == "node.resolve_forks") {
      resolve_forks(shards_, options_.node_id, std::move(on_done));
    } else if (operation == "partition.seal") {
      seal_partition(get_shard(0).get_caller(), *agent_, arguments, std::move(is_client_connected),
                     std::move(on_done));
    } else if (operation == "partition.seal_replicas") {
      seal_replicas(get_shard(0).get_caller(), *agent_->get_metadata(), arguments,
                    std::move(on_done));
    } else if (operation == "cluster.top") {
      load_survey_->survey_cluster(arguments, std::move(on_done));
    } else if (operation == "cluster.verify") {
      verifier_->verify_cluster(*agent_, std::move(on_done));
    } else if (operation == "partition.read_replica") {
      read_replica(get_shard(0).get_caller(), *agent_->get_metadata(), arguments,
                   std::move(on_done));
    } else {
      agent_->call_admin_for_client(operation, arguments, std::move(is_client_connected),
                                    std::move(on_done));
    }
  }

  void collect_statistics(Function<void(NodeStatistics)> on_done) override {
    all_shards_.collect_from_all<std::vector<ShardStatistics>>(
        &collect_shard_statistics,
        [this, on_done = std::move(on_done)](auto parts_by_shard) mutable {
          std::vector<ShardStatistics> shards;
          for (auto& parts : parts_by_shard) std::ranges::move(parts, std::back_inserter(shards));
          on_done({.shards = std::move(shards),
                   .volumes = volumes_.list_statuses(),
                   .agent = agent_->get_statistics(),
                   .metadata = agent_->get_metadata(),
                   .control_primary = agent_->get_control_primary(),
                   .problems = problem_monitor_->get_problems(),
                   .iteration_durations = distributor_->sum_iteration_durations()});
        });
  }

  void collect_usage(Function<void(NodeUsage)> on_done) override {
    load_survey_->collect_usage(std::move(on_done));
  }

  void check_readiness(Function<void(bool)> on_done) override {
    readiness_->check_readiness(*agent_,
                                [on_done = std::move(on_done)](const Readiness& readiness) mutable {
                                  on_done(readiness.restart_blocker.empty());
                                });
  }

  bool is_serving_clients() override {
    return client_listener_ && agent_->get_metadata()->cluster_id != ClusterId{} &&
           problem_monitor_->describe_append_problem().empty() &&
           !get_shard(0).get_backend().is_isolated();
  }

  std::vector<io::Address> list_preflight_peers() override {
    Shard& shard = get_shard(0);
    std::vector<io::Address> addresses = select_preflight_peers(
        shard.get_view(), options_.node_id, options_.build_id, shard.list_replica_peers());
    addresses.push_back(options_.peer_advertised_address);
    return addresses;
  }

  void prepare_forwarding(Task on_done) override {
    shards_.query_all(std::mem_fn(&Shard::list_replica_peers),
                      [this, on_done = std::move(on_done)](const auto& peers_by_shard) mutable {
                        std::vector<NodeId> nodes;
                        for (const auto& peers : peers_by_shard)
                          nodes.insert(nodes.end(), peers.begin(), peers.end());
                        open_request_lanes(std::move(nodes), std::move(on_done));
                      });
  }

  void drain_primaries(Duration timeout, Function<void(Result<>)> on_done) override {
    set_draining(true);
    waiter_.wait_until(check_drained, timeout, std::move(on_done));
  }

  void cancel_drain() override { set_draining(false); }

  void close_idle_producers() override {
    all_shards_.post_to_all([](Shard& shard) { shard.get_server().close_idle_producers(); });
  }

  void redirect_clients() override {
    all_shards_.post_to_all([](Shard& shard) { shard.get_backend().redirect_clients(); });
  }

  void release_storage(Task on_released) override {
    distributor_->stop_moving([] {});
    auto release = [this, on_released = std::move(on_released)](const Result<>& /*saved*/) mutable {
      agent_->stop_reporting();
      is_releasing_ = true;
      health_monitor_->release_stored_state();
      all_shards_.run_on_all(std::mem_fn(&Shard::release_storage),
                             [this, on_released = std::move(on_released)]() mutable {
                               levels_.reset();
                               peer_generations_.reset();
                               store_ = nullptr;
                               volumes_.release_store(std::move(on_released));
                             });
    };
    shards_.run_on_all(&start_final_checkpoints, [this, release = std::move(release)]() mutable {
      waiter_.wait_until(check_checkpointed, kFinalCheckpointTimeout, std::move(release));
    });
  }

  void export_connections(Function<void(ExportedConnection)> on_connection, Task on_done) override {
    client_listener_.reset();
    on_exported_ = std::move(on_connection);
    const auto pass_connection = [this](std::unique_ptr<io::Socket> socket, Buffer session) {
      bind_to_loop(
          loop_, std::ref(on_exported_))(ExportedConnection{std::move(socket), std::move(session)});
    };
    const auto export_shard = [pass_connection](Shard& shard, Task on_shard_done) {
      shard.get_server().export_connections(pass_connection, std::move(on_shard_done));
    };
    distributor_->stop_moving([this, export_shard, on_done = std::move(on_done)]() mutable {
      agent_->sync_successor([this, export_shard, on_done = std::move(on_done)]() mutable {
        all_shards_.run_on_all(export_shard, std::move(on_done));
      });
    });
  }

  void import_connection(ExportedConnection connection) override {
    distributor_->assign_client([connection = std::move(connection)](Shard& shard) mutable {
      shard.get_server().import_connection(std::move(connection.socket), connection.session);
    });
  }

  void set_importing(bool is_importing) override { agent_->set_has_predecessor(is_importing); }

  void wait_until_caught_up(Duration timeout, Function<void(Result<>)> on_done) override {
    waiter_.wait_until(check_caught_up, timeout, std::move(on_done));
  }

 private:
  control::AgentOptions make_agent_options(const storage::DataDirectory& directory,
                                           std::vector<std::uint64_t> wal_positions) const {
    return {.node = {.id = options_.node_id,
                     .disk_id = identity_.disk_id,
                     .process_id = identity_.process_id,
                     .rack = options_.rack,
                     .peer_address = options_.peer_advertised_address,
                     .kafka_address = options_.kafka_advertised_address,
                     .admin_address = options_.admin_advertised_address,
                     .build_version = options_.build_version,
                     .build_id = options_.build_id,
                     .format_versions = get_registered_versions(options_)},
            .seeds = options_.seeds,
            .cluster_id = identity_.cluster_id,
            .boot_wal_positions = std::move(wal_positions),
            .has_local_predecessor = directory.shards.front().is_current,
            .metadata_file = find_node_file(directory, control::kMetadataFileName),
            .metadata_base_files = {find_node_file(directory, control::kMetadataBaseFileNames[0]),
                                    find_node_file(directory, control::kMetadataBaseFileNames[1])},
            .producer_id_file = find_node_file(directory, control::kProducerIdFileName),
            .control = options_.control};
  }

  void load_peer_generations(const storage::DataDirectory& directory, bool is_lost) {
    peer_generations_.emplace(
        directory, is_lost, *store_, loop_, *agent_, [this](const auto& generations) {
          all_shards_.post_to_all(
              [generations](Shard& shard) { shard.apply_peer_generations(generations); });
        });
    const auto stored =
        std::make_shared<const PeerGenerations>(peer_generations_->get_generations());
    for (Shard* shard : all_shards_.shards) shard->apply_peer_generations(stored);
  }

  Result<> check_storage_owned() const {
    if (store_ != nullptr) return {};
    return make_error(ErrorCode::kUnavailable, "the process has released its data directory");
  }

  Shard& create_shard(io::EventLoop& loop, std::uint32_t shard_count) {
    const net::PeerNetwork::Shard position{static_cast<std::uint32_t>(owned_shards_.size()),
                                           shard_count};
    owned_shards_.push_back(std::make_unique<Shard>(options_, identity_, position, loop,
                                                    static_cast<NodeServices&>(*this)));
    return *all_shards_.shards.emplace_back(owned_shards_.back().get());
  }

  void add_frontend(io::EventLoop& loop) {
    Shard& frontend = create_shard(loop, shards_.shards.size());
    frontend.get_exchange().connect_shards(exchanges_);
    frontend.get_network().set_cluster_id(store_->get_record().cluster_id);
    frontend.copy_published_state(get_shard(0));
  }

  void set_draining(bool is_draining) {
    is_drain_requested_ = is_draining;
    publish_draining();
  }

  void publish_draining() const {
    const bool is_draining = is_drain_requested_ || is_control_link_failed_ ||
                             health_monitor_->is_slow() ||
                             problem_monitor_->get_problems().contains(NodeProblem::kNewAddress);
    shards_.post_to_all([is_draining](Shard& shard) {
      if (const ShardReplicas* replicas = shard.get_replicas())
        replicas->for_each_set([=](replica::ReplicaSet& set) { set.set_draining(is_draining); });
    });
  }

  // NodeServices

  Shard& get_shard(std::size_t index) override { return *shards_.shards[index]; }
  void post_to_all_loops(const std::function<void(Shard&)>& action) override {
    all_shards_.post_to_all(action);
  }
  control::Agent& get_agent() override { return *agent_; }
  void stop_node(const Error& error) override { environment_.stop_node(error); }

  void call_agent(Function<void(control::Agent&)> task) override {
    loop_.post_task([this, task = std::move(task)]() mutable { task(*agent_); });
  }

  void open_request_lanes(std::vector<NodeId> nodes, Task on_done) override {
    auto connect_shard = [nodes = std::move(nodes)](Shard& shard, Task on_shard_done) {
      shard.get_router().get_liveness_checker().open_lanes(
          nodes, shard.get_options().replica.failure_timeout, std::move(on_shard_done));
    };
    loop_.post_task([this, connect_shard, on_done = std::move(on_done)]() mutable {
      all_shards_.run_on_all(connect_shard, std::move(on_done));
    });
  }

  void announce_bootstrap_client(const kafka::BootstrapClient& client) override {
    all_shards_.post_to_all(
        [client](Shard& shard) { shard.get_server().expect_bootstrap_client(client); });
  }

  void list_data_directories(Function<void(std::vector<kafka::DirectoryUsage>)> on_done) override {
    loop_.post_task([this, on_done = std::move(on_done)]() mutable {
      if (!usage_queue_) usage_queue_ = loop_.create_disk_queue(io::DiskPriority::kRead);
      collect_directory_usage(shards_, options_, *usage_queue_, std::move(on_done));
    });
  }

  void report_disk_rollback(std::string reason) override {
    loop_.post_task([this, reason = std::move(reason)] { handle_disk_rollback(reason); });
  }

  void record_peer_generation(net::PeerIdentity peer) override {
    loop_.post_task([this, peer = std::move(peer)] {
      if (peer_generations_) peer_generations_->record_peer(peer);
    });
  }

  // control::AgentHost

  void write_node_file(std::string_view name, Buffer content, Task on_durable) override {
    if (!store_) return;
    if (content.empty()) return store_->remove_file(std::string(name), std::move(on_durable));
    const FormatVersion version = format::parse_envelope(content).value().version;
    store_->write_file(std::string(name), {std::move(content), version}, std::move(on_durable));
  }

  void join_cluster(ClusterId cluster_id, Task on_durable) override {
    if (!store_) return;
    store_->set_cluster_id(cluster_id, [=, this, on_durable = std::move(on_durable)]() mutable {
      const auto tell_network = [cluster_id](Shard& shard, Task on_shard_done) {
        shard.get_network().set_cluster_id(cluster_id);
        on_shard_done();
      };
      all_shards_.run_on_all(tell_network, std::move(on_durable));
    });
  }

  std::uint32_t get_max_command_size() override { return get_shard(0).get_max_command_size(); }

  control::NodeReport get_node_report() override {
    if (!levels_) return {};
    levels_->poll_shards(agent_->get_metadata());
    deletion_confirmer_.confirm_deletions(*agent_);
    if (load_.is_sample_due(loop_.get_monotonic_time())) {
      all_shards_.query_all([](Shard& shard) { return shard.get_server().get_statistics(); },
                            [this](const std::vector<kafka::ServerStatistics>& shards) {
                              load_.add_sample(loop_.get_monotonic_time(), shards);
                            });
    }
    const control::NodeInfo* registered = agent_->get_metadata()->find_node(options_.node_id);
    if (registered != nullptr && registered->process_id == identity_.process_id && !is_releasing_)
      boot_positions_.release_positions(*store_);
    control::NodeReport report = load_.add_load(make_storage_report());
    if (report.load) transfers_.add_transfers(*report.load);
    if (report.load && load_survey_) report.load->traffic = load_survey_->get_primary_traffic();
    for (const replica::VolumeStatus& volume : volumes_.list_statuses()) {
      if (volume.report) report.disks.push_back(*volume.report);
    }
    return report;
  }

  control::NodeReport make_storage_report() const {
    if (!levels_) return {};
    control::NodeReport report = levels_->get_report();
    boot_positions_.apply_pinned_positions(report);
    // Nothing waits for the rewrite of that file after an interrupted change of the level.
    if (boot_positions_.has_file()) report.converted_version = {};
    return report;
  }

  void publish_metadata(std::shared_ptr<const control::ClusterMetadata> metadata) override {
    all_shards_.post_to_all([metadata](Shard& shard) { shard.apply_metadata(metadata); });
    environment_.publish_roll_order(
        control::find_roll_order(*metadata, options_.node_id, identity_.process_id));
    const control::NodeInfo* info = metadata->find_node(options_.node_id);
    environment_.publish_upgrade_permit(info != nullptr && info->has_upgrade_permit());
    if (!levels_ || is_releasing_) return;
    levels_->poll_shards(std::move(metadata));
    deletion_confirmer_.confirm_deletions(*agent_);
  }

  void wait_until_applied(Task on_done) override {
    // A shard runs its tasks in order, but reads its sockets first.
    all_shards_.run_on_all([](Shard&, Task on_shard_done) { on_shard_done(); }, std::move(on_done));
  }

  void confirm_topic_settings() override {
    const MonotonicTime deadline = loop_.get_monotonic_time() + options_.control.session_timeout;
    all_shards_.post_to_all([deadline](Shard& shard) {
      shard.get_backend().confirm_metadata(deadline);
      if (const ShardReplicas* replicas = shard.get_replicas())
        replicas->for_each_set([=](auto& set) { set.get_context().settings_deadline = deadline; });
    });
  }

  void expect_metadata() override {
    all_shards_.post_to_all([](Shard& shard) { shard.get_backend().expect_metadata(); });
  }

  void publish_partition_counts(std::map<TopicId, std::uint32_t> counts) override {
    all_shards_.post_to_all(
        [counts](Shard& shard) { shard.get_backend().record_peer_reply(counts); });
  }

  void publish_unstored_metadata(
      std::shared_ptr<const control::ClusterMetadata> metadata) override {
    all_shards_.post_to_all(
        [metadata](Shard& shard) { shard.get_backend().set_unstored_metadata(metadata); });
  }

  void publish_leaders(std::vector<control::LeaderInfo> changes) override {
    all_shards_.post_to_all([shared = std::make_shared<const decltype(changes)>(std::move(
                                 changes))](Shard& shard) { shard.apply_leaders(*shared); });
  }

  void publish_down_nodes(std::set<NodeId> down_nodes, NodeId control_primary) override {
    all_shards_.post_to_all([down_nodes, control_primary](Shard& shard) {
      shard.get_backend().record_down_nodes(down_nodes, control_primary);
      shard.apply_down_nodes(down_nodes);
    });
  }

  void publish_control_link_failure(bool is_failed) override {
    is_control_link_failed_ = is_failed;
    publish_draining();
  }

  void publish_missed_revert(control::MissedRevert revert) override {
    all_shards_.post_to_all([revert](Shard& shard) { shard.apply_missed_revert(revert); });
  }

  void handle_join_refusal(const Error& error) override {
    const bool is_unsupported = error.code == ErrorCode::kUnsupportedVersion;
    const bool is_limited =
        is_unsupported && get_registered_versions(options_) != options_.format_versions;
    const Error reason{error.code,
                       (is_limited ? "with several data_directories, " : "") + error.message};
    if (is_erasing_) return;
    if (!is_unsupported || !store_ || store_->get_record().cluster_id != ClusterId{})
      return stop_node(reason);
    // The release that the cluster accepts might refuse the directory that this one formatted.
    // A pending write would add a file during the erasure.
    is_erasing_ = true;
    release_storage([this, reason, volumes = volumes_.list_statuses()] {
      for (const replica::VolumeStatus& volume : volumes) {
        if (!volume.failure.empty()) continue;
        if (const Result<> erased = storage::erase_directory(loop_.get_disk(), volume.path);
            !erased)
          log_warning("event=directory_not_erased reason={:?}", erased.error().message);
      }
      stop_node(reason);
    });
  }

  void attest_disk(const std::vector<NodeId>& stopped_nodes,
                   Function<void(Result<>)> on_done) override {
    if (const Result<> started = agent_->check_identity_verified(); !started)
      return on_done(started);
    if (const Result<> owned = check_storage_owned(); !owned) return on_done(owned);
    attest_local_disk(shards_, *agent_, peer_generations_->get_generations(), stopped_nodes,
                      std::move(on_done));
  }

  Result<std::string> report_peer_generations() override {
    TRY(check_storage_owned());
    return peer_generations_->encode_report();
  }

  void report_load(const std::vector<NodeId>& nodes, Function<void(std::string)> on_done) override {
    load_survey_->report_load(nodes, std::move(on_done));
  }

  void handle_disk_rollback(const std::string& reason) override {
    if (!store_ || std::exchange(is_rolled_back_, true)) return;
    store_->mark_restored([this, reason] {
      stop_node(make_error(ErrorCode::kRestartRequired,
                           "data_directory={:?} has lost completed writes: {}",
                           control::join_values(options_.list_data_directories(), ","), reason)
                    .value());
    });
  }

  NodeOptions options_;
  io::EventLoop& loop_;
  NodeEnvironment& environment_;
  net::PeerIdentity identity_;
  // The shards that host replicas, and those followed by the frontends.
  ShardSet shards_;
  ShardSet all_shards_;
  NodeVolumes volumes_{shards_, environment_};
  std::vector<std::unique_ptr<Shard>> owned_shards_;
  // Of shards_.
  std::vector<RequestExchange*> exchanges_;
  ConditionWaiter waiter_{shards_};
  TopicPromoter promoter_{shards_};
  std::unique_ptr<io::DiskQueue> usage_queue_;
  DeletionConfirmer deletion_confirmer_{options_.node_id, all_shards_};
  LoadMeter load_;
  TransferMeter transfers_{shards_};
  BootPositions boot_positions_;
  // These three are absent once the storage is released.
  storage::MirroredNodeStore* store_ = nullptr;
  std::optional<PeerGenerationStore> peer_generations_;
  std::optional<FormatLevels> levels_;
  std::optional<ClusterVerifier> verifier_;
  std::unique_ptr<control::Agent> agent_;
  std::optional<ProblemMonitor> problem_monitor_;
  std::optional<ReadinessChecker> readiness_;
  std::unique_ptr<io::Listener> client_listener_;
  Function<void(ExportedConnection)> on_exported_;
  std::optional<ClientDistributor> distributor_;
  std::optional<ClientMigration> client_migration_;
  std::optional<HealthMonitor> health_monitor_;
  std::optional<LoadSurvey> load_survey_;
  bool is_drain_requested_ = false;
  bool is_control_link_failed_ = false;
  // The metadata that the agent publishes from now on is not durable.
  bool is_releasing_ = false;
  bool is_erasing_ = false;
  bool is_rolled_back_ = false;
};

}  // namespace

Result<std::unique_ptr<Node>> Node::boot_node(const NodeOptions& options,
                                              const std::vector<io::EventLoop*>& loops,
                                              NodeEnvironment& environment) {
  CHECK(loops.size() > options.frontend_count, "loop count={}", loops.size());
  const auto shard_count = static_cast<std::uint32_t>(loops.size() - options.frontend_count);
  io::EventLoop& loop = *loops.front();
  BootPositions boot_positions;
  bool are_generations_lost = false;
  storage::VolumeFailures failures;
  for (const std::string& path : options.hung_directories) {
    failures.emplace(path,
                     make_error(ErrorCode::kTimeout,
                                "a write to {} has not completed within disk_failure_timeout", path)
                         .value());
  }
  storage::VolumeSet volumes = TRY(storage::start_volumes(
      loop,
      {.node_id = options.node_id,
       .shard_count = shard_count,
       .may_omit_volumes = options.may_omit_volumes,
       .support = make_format_support(options.format_versions),
       .storage = options.storage,
       .volatile_memory = &environment.get_volatile_memory(),
       .has_witnessing_predecessor = environment.has_witnessing_predecessor(),
       .release_superseded = &replica::release_superseded_copy},
      options.list_data_directories(),
      [&](const auto& directory) { return check_replicas(loop.get_disk(), directory); },
      [&](auto directories) {
        are_generations_lost = check_peer_generations(directories);
        boot_positions.record_positions(loop.get_disk(), directories);
      },
      std::move(failures)));
  auto node = std::make_unique<RunningNode>(options, loop, environment);
  TRY(node->start_shards(loops, volumes, std::move(boot_positions), are_generations_lost));
  return node;
}

}  // namespace vrlog::node
