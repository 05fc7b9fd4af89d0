#include "simulation.h"

#include "base/log.h"
#include "base/probe.h"
#include "fault_injector.h"
#include "group_member.h"
#include "small_disks.h"
#include "transaction_workload.h"
#include "workload.h"

namespace vrlog::simulation {
namespace {

using nlohmann::json;

constexpr Duration kSupervisionInterval = 50ms;

bool is_created(const Result<json>& result) {
  return result || result.error().code == ErrorCode::kAlreadyExists;
}

Plan generate_input_plan(const SimulationInput& input, environment::Random& random) {
  Plan plan = generate_plan(input.seed, random);
  if (input.has_small_disks) adapt_plan_to_small_disks(plan, random);
  return plan;
}

class Simulation {
 public:
  explicit Simulation(const SimulationInput& input)
      : should_check_revert_(input.seed % 4 == 0),
        has_small_disks_(input.has_small_disks),
        world_(input.seed),
        plan_(generate_input_plan(input, random_)),
        cluster_(world_, plan_, input.crash_index),
        client_loop_(world_.add_machine("clients").start_process().get_loop()) {
    world_.get_fabric().get_options() = plan_.network;
    set_thread_log_sink([this](LogLevel, std::string_view line) {
      fmt::print("{:10.6f} {:7} {}\n",
                 std::chrono::duration<double>(world_.get_elapsed_time()).count(),
                 world_.get_running_host(), line);
      std::fflush(stdout);
    });
    log_info("event=simulator_starts seed={} {}", input.seed, describe_plan(plan_));
  }

  ~Simulation() { set_thread_log_sink(nullptr); }

  SimulationResult run_phases() {
    supervise_nodes();
    create_cluster();
    start_clients();
    inject_faults();
    // This can stop a pass at any step.
    if (plan_.is_compacted) set_cleanup_policy("delete");
    if (transactions_) finalize_after_revert();
    check_recovery();
    if (plan_.is_compacted) check_compaction();
    SimulationResult result{.mutation_count = cluster_.get_mutation_count(),
                            .probe_counts = get_probe_counts()};
    if (random_.generate_bool(0.25)) {
      if (random_.generate_bool(0.3) && !injector_.may_have_sole_replica()) damage_every_replica();
      log_info("event=simulator_cuts_all_power");
      for (SimulatedNode& node : cluster_.get_nodes()) node.get_machine().power_off();
      check_recovery();
    }
    if (should_check_revert_ && !plan_.is_compacted) {
      check_revert();
      result.mutation_count = cluster_.get_mutation_count();
      result.probe_counts = get_probe_counts();
    }
    if (random_.generate_bool(0.1)) damage_every_wal();
    result.trace = cluster_.get_trace();
    result.simulated_time = world_.get_elapsed_time();
    for (const History& history : histories_) result.record_count += history.get_end_offset().value;
    return result;
  }

 private:
  void supervise_nodes() {
    for (SimulatedNode& node : cluster_.get_nodes()) node.supervise_process();
    if (world_.get_elapsed_time() % kProgressTimeout == kProgressTimeout - 1s) log_statuses();
    world_.schedule_event(kSupervisionInterval, [this] { supervise_nodes(); });
  }

  // Explains a lack of progress in the log of a replay.
  void log_statuses() {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.post_call([](node::Node& running) {
        running.call_admin("node.status", json::object(), [](const Result<json>& status) {
          log_info("event=simulator_status {}", status.value().dump());
        });
      });
    }
  }

  void create_cluster() {
    const FormatVersion version =
        random_.generate_bool(0.7) && !plan_.is_compacted && plan_.transactional_producer_count == 0
            ? get_old_version(plan_.node)
            : plan_.node.format_versions.max;
    cluster_.repeat_admin_call("cluster.init",
                               {{"control_nodes", {1, 2, 3}}, {"format_version", version.value}},
                               is_created);
    cluster_.repeat_admin_call("cluster.status", json::object(), [&](const Result<json>& status) {
      return status && status->at("live_node_count") == plan_.node_count;
    });
    if (plan_.node_count > plan_.replica_count && random_.generate_bool(0.25))
      injector_.delay_founder();
    json config{{"segment.bytes", std::to_string(plan_.segment_size)},
                {"retention.ms", "-1"},
                {"retention.bytes",
                 plan_.retention_size == 0 ? "-1" : std::to_string(plan_.retention_size)}};
    if (plan_.is_compacted) {
      config.update({{"cleanup.policy", "compact,delete"},
                     {"delete.retention.ms", choose_value(random_, {0, 1000})},
                     {"max.compaction.lag.ms", 1}});
    }
    cluster_.repeat_admin_call("topic.create",
                               {{"name", kTopicName},
                                {"partitions", plan_.partition_count},
                                {"replicas", plan_.replica_count},
                                {"config", config}},
                               is_created);
  }

  ClientContext make_client_context(History& history) {
    return {client_loop_, random_, cluster_.list_kafka_addresses(), history};
  }

  TopicId query_topic_id(std::string_view name = kTopicName) {
    TopicId topic;
    cluster_.repeat_admin_call("topic.describe", {{"name", name}}, [&](const Result<json>& result) {
      if (result) result->at("topic_id").get_to(topic.value);
      return result.has_value();
    });
    return topic;
  }

  void start_clients() {
    const TopicId topic = query_topic_id();
    cluster_.get_logs().set_last_permanent_topic(topic);
    for (std::uint32_t partition = 0; partition < plan_.partition_count; ++partition) {
      History& history = histories_.emplace_back(GroupId{topic, partition}, cluster_.get_logs());
      consumers_.emplace_back(make_client_context(history), plan_, 0.2);
    }
    for (std::uint32_t index = 0; index < plan_.producer_count; ++index) {
      producers_.emplace_back(make_client_context(histories_[index % histories_.size()]), index,
                              plan_);
    }
    for (std::uint32_t index = 0; index < plan_.group_member_count; ++index) {
      members_.emplace_back(make_client_context(histories_.front()), group_history_);
    }
    if (plan_.transactional_producer_count > 0) start_transactions();
  }

  void start_transactions() {
    cluster_.repeat_admin_call("topic.create",
                               {{"name", kLedgerTopicName},
                                {"partitions", kLedgerPartitionCount},
                                {"replicas", plan_.replica_count},
                                {"config", {{"retention.ms", "-1"}}}},
                               is_created);
    cluster_.get_logs().set_last_permanent_topic(query_topic_id(kLedgerTopicName));
    transactions_.emplace(world_, plan_, make_client_context(histories_.front()));
  }

  void append_batches() {
    for (Producer& producer : producers_) producer.append_batch();
  }

  void inject_faults() {
    if (has_small_disks_) return exercise_small_disks(world_, plan_, cluster_);
    world_.run_for(random_.generate_duration({}, 200ms));
    for (std::uint32_t index = 0; index < plan_.fault_count; ++index) {
      if (plan_.has_idle_phases && random_.generate_bool(0.4)) run_idle_phase();
      world_.run_for(random_.generate_duration(
          {}, random_.generate_bool(0.3) ? 5ms : plan_.max_fault_interval));
      injector_.inject_fault();
      if (plan_.has_idle_phases) send_first_requests();
    }
    injector_.end_faults();
    // No request may be needed to end the effects of a fault.
    if (plan_.has_idle_phases && random_.generate_bool()) {
      run_idle_phase();
      injector_.finish_decommission();
      wait_until_healthy();
    }
  }

  void run_idle_phase() {
    log_info("event=simulator_pauses_clients");
    consumers_.clear();
    for (Producer& producer : producers_) producer.stop_timer();
    const Duration interval = plan_.node.replica.get_quiescent_interval();
    world_.run_for(random_.generate_duration(interval / 4, 3 * interval));
  }

  void send_first_requests() {
    if (random_.generate_bool(0.3)) random_.choose_element(producers_).append_batch();
    if (!consumers_.empty() || !random_.generate_bool(0.3)) return;
    consumers_.emplace_back(make_client_context(random_.choose_element(histories_)), plan_, 0.2);
  }

  void wait_until_healthy() {
    cluster_.repeat_admin_call("cluster.status", json::object(), [](const Result<json>& status) {
      return status && status->at("is_healthy") == true && status->at("moving_group_count") == 0;
    });
  }

  void check_recovery() {
    for (Producer& producer : producers_) producer.finish_appending();
    for (GroupMember& member : members_) member.finish_committing();
    for (const Producer& producer : producers_) {
      CHECK(world_.run_until([&] { return producer.is_finished(); }, kProgressTimeout),
            "no progress: an append is not acknowledged; {}", producer.get_last_failure());
    }
    for (const GroupMember& member : members_) {
      CHECK(world_.run_until([&] { return member.is_finished(); }, kProgressTimeout),
            "no progress: a group member cannot commit; {}", member.get_last_failure());
    }
    if (transactions_) transactions_->check_recovery();
    consumers_.clear();
    injector_.finish_decommission();
    for (History& history : histories_) {
      read_log(history);
      history.get_compaction_checker().check_gaps(history.list_records());
    }
    wait_until_healthy();
    // A replica that its group no longer needs is deleted. This samples one node.
    cluster_.repeat_admin_call("node.status", json::object(), [](const Result<json>& status) {
      return status && std::ranges::none_of(status->at("replicas"), [](const json& replica) {
               return replica.at("role") == "learner";
             });
    });
    // A replica with damaged records differs until it has repaired them.
    cluster_.repeat_admin_call("cluster.verify", json::object(), [](const Result<json>& result) {
      return result && result->at("is_consistent") == true;
    });
  }

  // Returns false if a revert, which the policy no longer blocked, has removed the feature.
  bool set_cleanup_policy(const std::string& policy) {
    bool is_set = false;
    cluster_.repeat_admin_call(
        "topic.alter",
        {{"name", kTopicName}, {"config", {{"cleanup.policy", policy}}}, {"force", true}},
        [&](const Result<json>& result) {
          is_set = result.has_value();
          return is_set || result.error().code == ErrorCode::kInvalidArgument;
        });
    return is_set;
  }

  // A revert that precedes the first transactional record succeeds, and ends the transactions.
  void finalize_after_revert() {
    bool is_reverted = false;
    cluster_.repeat_admin_call("upgrade.status", json::object(), [&](const Result<json>& status) {
      is_reverted =
          status && status->at("format_level") < get_first_version(Feature::kTransactions).value;
      return status.has_value();
    });
    if (!is_reverted) return;
    log_info("event=simulator_finalizes_after_revert");
    injector_.finish_decommission();
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.install_build(Build::kNew);
      node.get_machine().kill_processes();
    }
    cluster_.poll_admin_call("upgrade.finalize", json::object());
  }

  // Returns the start of the log and its records.
  std::pair<Offset, RecordTexts> read_log(History& history) {
    const Consumer consumer(make_client_context(history), plan_, 0);
    const Offset end = history.get_end_offset();
    CHECK(world_.run_until([&] { return consumer.get_next_offset() == end; }, kProgressTimeout),
          "no progress: group={} is readable up to offset={}, expected {}; {}", history.get_group(),
          consumer.get_next_offset(), end, consumer.get_last_failure());
    return {consumer.get_start_offset(), consumer.get_records()};
  }

  // Every replica has passed `cluster verify`, so it stores the bytes that the primary serves.
  void check_compaction() {
    for (History& history : histories_) {
      const auto [start, records] = read_log(history);
      CompactionChecker::check_replay(history.list_records(), records, start);
    }
    if (!set_cleanup_policy("compact,delete")) return;
    for (History& history : histories_) {
      const Duration deadline = world_.get_elapsed_time() + kProgressTimeout;
      while (
          !CompactionChecker::is_fully_compacted(read_log(history).second, kMaxBatchRecordCount)) {
        CHECK(world_.get_elapsed_time() < deadline, "no progress: group={} is not compacted",
              history.get_group());
        world_.run_for(1s);
      }
      history.get_compaction_checker().check_gaps(history.list_records());
    }
  }

  // Each node loses a different batch of one partition.
  void damage_every_replica() {
    world_.run_for(plan_.node.segments.write_interval);
    const History& history = random_.choose_element(histories_);
    Offset offset(
        static_cast<std::int64_t>(random_.generate_below(history.get_end_offset().value)));
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (offset >= history.get_end_offset()) return;
      UnreliableDisk(node, random_).damage_record(history.get_record_name(offset));
      offset += kMaxBatchRecordCount;
    }
  }

  // This exceeds the fault model, so it comes last. The groups may wait, but the checkers still
  // require that none replaces a committed entry.
  void damage_every_wal() {
    for (SimulatedNode& node : cluster_.get_nodes())
      UnreliableDisk(node, random_).zero_last_wal_writes();
    world_.run_for(plan_.node.replica.boot_wait + 1s);
  }

  void restart_nodes(Build build) {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.allow_rollback_refusal(false);
      node.install_build(build);
      node.get_machine().power_off();
    }
    check_recovery();
  }

  // After each change, a build without the outgoing format must boot and serve every record.
  void check_revert() {
    // A failed volume keeps its format, for which the other builds refuse it.
    for (SimulatedNode& node : cluster_.get_nodes()) {
      node.get_machine().kill_processes();
      for (const auto& [path, error] : node.get_volume_failures()) node.replace_volume(path);
    }
    restart_nodes(Build::kNew);
    const FormatVersion version = plan_.node.format_versions.max;
    cluster_.poll_admin_call("upgrade.finalize", {{"format_version", version.value}});
    restart_nodes(Build::kNext);
    restart_nodes(Build::kNew);
    cluster_.poll_admin_call("upgrade.revert",
                             {{"format_version", get_old_version(plan_.node).value}});
    restart_nodes(Build::kOld);
  }

  bool should_check_revert_;
  bool has_small_disks_;
  environment::World world_;
  environment::Random& random_ = world_.get_random();
  Plan plan_;
  Cluster cluster_;
  FaultInjector injector_{world_, plan_, cluster_, [this] { append_batches(); }};
  io::EventLoop& client_loop_;
  std::deque<History> histories_;
  std::deque<Producer> producers_;
  std::deque<Consumer> consumers_;
  GroupHistory group_history_{plan_.partition_count};
  std::deque<GroupMember> members_;
  std::optional<TransactionWorkload> transactions_;
};

}  // namespace

SimulationResult run_simulation(const SimulationInput& input) {
  return Simulation(input).run_phases();
}

}  // namespace vrlog::simulation
