#include "control/agent/founding.h"

#include "base/balance_settings.h"
#include "base/log.h"
#include "base/user_names.h"
#include "control/admin/arguments.h"
#include "control/cluster_settings.h"
#include "control/policy/placement.h"
#include "control/policy/redundancy.h"
#include "control/text.h"

namespace vrlog::control {
namespace {

constexpr Duration kReservationLifetime = 20s;
// How long an attempt waits for nodes that are still starting.
constexpr Duration kGatherTimeout = 3s;
// Long enough for every running node to have contacted a seed.
constexpr Duration kDefaultChoiceDelay = 600ms;
constexpr Duration kGatherInterval = 50ms;

tl::unexpected<Error> make_initialized_error(NodeId node, ClusterId cluster_id) {
  return make_error(ErrorCode::kAlreadyExists,
                    "the cluster is already initialized: node {} belongs to cluster_id={:016x}",
                    node, cluster_id);
}

std::vector<NodeId> choose_control_nodes(const std::map<NodeId, NodeRegistration>& candidates) {
  std::map<std::string, std::size_t> rack_sizes;
  std::set<std::pair<std::size_t, NodeId>> ranked_nodes;
  for (const auto& [id, node] : candidates) ranked_nodes.emplace(rack_sizes[node.rack]++, id);
  std::size_t count = candidates.size() >= 3 ? 3 : 1;
  if (rack_sizes.size() >= 5) count = 5;
  std::vector<NodeId> nodes;
  for (const auto& [rank, id] : ranked_nodes) {
    if (nodes.size() < count) nodes.push_back(id);
  }
  return nodes;
}

}  // namespace

struct Founding::Attempt {
  std::optional<std::vector<NodeId>> control_nodes;
  std::optional<FormatVersion> format_version;
  bool is_forced = false;
  MonotonicTime start_time;
  Agent::AdminCallback on_done;
  // The calls in progress, and the most significant error among the finished ones.
  std::size_t pending_count = 0;
  Result<> result;
  std::map<NodeId, NodeRegistration> candidates;
  std::set<NodeId> participants;
  std::optional<NodeId> first_seed;
  MetadataDelta snapshot;

  Result<> parse_arguments(const nlohmann::json& json) {
    const Arguments arguments =
        TRY(Arguments::parse_object(json, "control_nodes format_version force"));
    control_nodes = TRY(arguments.find_value<std::vector<NodeId>>("control_nodes"));
    format_version = TRY(arguments.find_value<FormatVersion>("format_version"));
    is_forced = TRY(arguments.get_value("force", false));
    if (control_nodes && control_nodes->empty()) control_nodes.reset();
    if (!control_nodes) return {};
    return validate_replica_count("the number of control_nodes", control_nodes->size());
  }

  // Returns the racks of the named control nodes that are candidates.
  Racks list_control_racks() const {
    Racks racks;
    for (const auto& [id, node] : candidates) {
      if (std::ranges::count(*control_nodes, id) > 0) racks.emplace_back(node.rack);
    }
    return racks;
  }

  // Whether a node that has not contacted a seed yet could change the outcome.
  bool needs_all_candidates() const {
    return !control_nodes || (!is_forced && has_majority_in_one_rack(list_control_racks()));
  }

  Result<> check_layout() const {
    if (!control_nodes || is_forced) return {};
    Racks available_racks;
    for (const auto& [id, node] : candidates) available_racks.emplace_back(node.rack);
    return check_control_layout(list_control_racks(), available_racks);
  }
};

Founding::Founding(AgentContext& context, MetadataCache& cache, Discovery& discovery)
    : context_(context),
      cache_(cache),
      discovery_(discovery),
      retry_timer_(context.loop.create_timer([this] { gather_candidates(); })) {}

Founding::~Founding() = default;

void Founding::initialize_cluster(const nlohmann::json& arguments, Agent::AdminCallback on_done) {
  if (attempt_) {
    on_done(make_error(ErrorCode::kUnavailable, "another `cluster init` is in progress on node {}",
                       context_.get_node_id()));
    return;
  }
  attempt_ = std::make_unique<Attempt>(
      Attempt{.start_time = context_.get_time(), .on_done = std::move(on_done)});
  if (cache_.get_cluster_id() != ClusterId{}) {
    finish_attempt(make_initialized_error(context_.get_node_id(), cache_.get_cluster_id()));
  } else if (const Result<> result = attempt_->parse_arguments(arguments); !result) {
    finish_attempt(result);
  } else {
    gather_candidates();
  }
}

void Founding::gather_candidates() {
  attempt_->result = {};
  attempt_->candidates.clear();
  attempt_->participants.clear();
  attempt_->first_seed.reset();
  attempt_->pending_count = context_.options.seeds.size() + 1;
  const auto on_reply = [this](const Result<std::pair<NodeId, DiscoverReply>>& reply) {
    if (!reply) {
      if (attempt_->result)
        attempt_->result = make_error(ErrorCode::kUnavailable, "every seed must answer: {}",
                                      reply.error().message);
    } else if (reply->second.cluster_id != ClusterId{}) {
      attempt_->result = make_initialized_error(reply->first, reply->second.cluster_id);
    } else {
      attempt_->participants.insert(reply->first);
      for (const NodeRegistration& node : reply->second.candidates)
        attempt_->candidates[node.id] = node;
    }
    if (--attempt_->pending_count == 0) handle_gathered();
  };
  discovery_.query_node(context_.get_node_id(), on_reply);
  // The seeds of a running cluster can all have lost their disks.
  if (const NodeId member = discovery_.get_foreign_member();
      member != NodeId{} && !attempt_->is_forced) {
    ++attempt_->pending_count;
    discovery_.query_node(member, [this](const Result<std::pair<NodeId, DiscoverReply>>& reply) {
      if (reply && reply->second.cluster_id != ClusterId{}) {
        attempt_->result = make_error(
            ErrorCode::kAlreadyExists,
            "node {} of cluster_id={:016x} runs and connects to node {}; restore the disks of "
            "that cluster, or pass --force to create another one",
            reply->first, reply->second.cluster_id, context_.get_node_id());
      }
      if (--attempt_->pending_count == 0) handle_gathered();
    });
  }
  for (const io::Address& seed : context_.options.seeds) {
    discovery_.query_seed(seed,
                          [this, on_reply](const Result<std::pair<NodeId, DiscoverReply>>& reply) {
                            if (reply && !attempt_->first_seed) attempt_->first_seed = reply->first;
                            on_reply(reply);
                          });
  }
}

void Founding::handle_gathered() {
  const Duration elapsed = context_.get_time() - attempt_->start_time;
  if (attempt_->result && attempt_->needs_all_candidates() && elapsed < kDefaultChoiceDelay) {
    retry_timer_->start_timer(kDefaultChoiceDelay - elapsed);
    return;
  }
  const Result<> result = attempt_->result ? prepare_snapshot() : attempt_->result;
  if (result) {
    reserve_next_node(0);
  } else if (result.error().code == ErrorCode::kUnavailable && elapsed < kGatherTimeout) {
    retry_timer_->start_timer(kGatherInterval);
  } else {
    finish_attempt(result);
  }
}

Result<> Founding::prepare_snapshot() {
  const std::vector<NodeId> control_nodes =
      attempt_->control_nodes.value_or(choose_control_nodes(attempt_->candidates));
  attempt_->participants.insert(control_nodes.begin(), control_nodes.end());
  MetadataDelta snapshot{.version = MetadataVersion{1},
                         .cluster_id = ClusterId{context_.loop.generate_random() | 1U}};
  format::VersionRange common;
  for (const NodeId id : attempt_->participants) {
    const auto candidate = attempt_->candidates.find(id);
    if (candidate == attempt_->candidates.end()) {
      return make_error(ErrorCode::kUnavailable,
                        "node {} has not contacted a seed; start it with the same seeds", id);
    }
    snapshot.nodes.push_back({candidate->second});
    discovery_.learn_address(id, candidate->second.peer_address, {});
    const format::VersionRange versions = candidate->second.format_versions;
    common = {std::max(common.min, versions.min), std::min(common.max, versions.max)};
  }
  TRY(attempt_->check_layout());
  // A node that runs an older build must be able to join.
  FormatVersion default_version = common.max;
  for (const auto& [id, node] : attempt_->candidates)
    default_version = std::min(default_version, node.format_versions.max);
  const FormatVersion version = attempt_->format_version.value_or(default_version);
  if (!common.contains(version)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "format_version={} is outside the range {} that the nodes support", version,
                      common);
  }
  snapshot.formats = {.level = version, .floor = version};
  snapshot.topics.push_back({.id = kControlTopic,
                             .name = std::string(kControlTopicName),
                             .replica_count = static_cast<std::uint32_t>(control_nodes.size()),
                             .format_version = version});
  if (has_feature(version, Feature::kAnonymousRestriction))
    TRY(store_cluster_setting(kAnonymousRestrictionSetting, "true",
                              snapshot.topics.back().state.cluster_settings));
  if (has_feature(version, Feature::kAutoBalance))
    TRY(store_cluster_setting(kAutoBalanceSetting, "true",
                              snapshot.topics.back().state.cluster_settings));
  ClusterMetadata metadata;
  TRY(metadata.apply_delta(snapshot));
  snapshot.assignments[kControlGroup] =
      make_founding_assignment(metadata, kControlGroup, control_nodes, version);
  attempt_->control_nodes = control_nodes;
  attempt_->snapshot = std::move(snapshot);
  return {};
}

void Founding::reserve_next_node(std::size_t index) {
  if (context_.get_time() - attempt_->start_time > kReservationLifetime / 2) {
    finish_attempt(make_error(ErrorCode::kUnavailable,
                              "the nodes answered too slowly; run `cluster init` again"));
  } else if (index == attempt_->snapshot.nodes.size()) {
    send_snapshot();
  } else {
    const NodeInfo& node = attempt_->snapshot.nodes[index];
    auto on_reply = [this, index](const Result<Acknowledgement>& reply) {
      if (reply) {
        reserve_next_node(index + 1);
        return;
      }
      const ErrorCode code = reply.error().code;
      finish_attempt(make_error(code == ErrorCode::kTimeout ? ErrorCode::kUnavailable : code, "{}",
                                reply.error().message));
    };
    context_.transport.call_node<Acknowledgement>(node.id, ReserveRequest{node.process_id},
                                                  context_.options.control.session_timeout,
                                                  on_reply);
  }
}

void Founding::send_snapshot() {
  log_info("event=cluster_init cluster_id={:016x} control_nodes={}", *attempt_->snapshot.cluster_id,
           join_values(*attempt_->control_nodes, ","));
  // A later attempt asks only the seeds. It would found a second cluster beside any other node that
  // had joined first.
  const NodeId first_node = attempt_->first_seed.value_or(context_.get_node_id());
  send_found_requests({first_node}, [this, first_node] {
    std::set<NodeId> other_nodes = attempt_->participants;
    other_nodes.erase(first_node);
    if (!attempt_->result || other_nodes.empty()) return finish_attempt(attempt_->result);
    send_found_requests(other_nodes, [this] { finish_attempt(attempt_->result); });
  });
}

void Founding::send_found_requests(const std::set<NodeId>& nodes,
                                   const std::function<void()>& on_done) {
  attempt_->pending_count = nodes.size();
  const auto on_reply = [this, on_done](const Result<Acknowledgement>& reply) {
    if (!reply) {
      attempt_->result =
          make_error(ErrorCode::kTimeout,
                     "the cluster may have been created; check `vrlog cluster status`: {}",
                     reply.error().message);
    }
    if (--attempt_->pending_count == 0) on_done();
  };
  for (const NodeId node : nodes) {
    context_.transport.call_node<Acknowledgement>(node, FoundRequest{attempt_->snapshot},
                                                  context_.options.control.admin_timeout, on_reply);
  }
}

void Founding::finish_attempt(const Result<>& result) {
  const std::unique_ptr<Attempt> attempt = std::move(attempt_);
  if (!result) {
    attempt->on_done(tl::make_unexpected(result.error()));
    return;
  }
  attempt->on_done(Json{{"cluster_id", fmt::format("{:016x}", *attempt->snapshot.cluster_id)},
                        {"control_nodes", *attempt->control_nodes}});
}

Result<> Founding::handle_reserve(NodeId initiator, const ReserveRequest& request) {
  if (cache_.get_cluster_id() != ClusterId{})
    return make_initialized_error(context_.get_node_id(), cache_.get_cluster_id());
  if (request.process_id != context_.options.node.process_id) {
    return make_error(ErrorCode::kUnavailable, "node {} has restarted; run `cluster init` again",
                      context_.get_node_id());
  }
  if (reserving_node_ != NodeId{} && reserving_node_ != initiator &&
      context_.get_time() < reservation_end_time_) {
    return make_error(ErrorCode::kUnavailable, "another `cluster init` is in progress on node {}",
                      reserving_node_);
  }
  reserving_node_ = initiator;
  reservation_end_time_ = context_.get_time() + kReservationLifetime;
  return {};
}

void Founding::handle_found(const FoundRequest& request, Function<void(ReplyBody)> on_reply) {
  Result<> result;
  if (!request.snapshot.cluster_id || request.snapshot.version != MetadataVersion{1}) {
    result = make_error(ErrorCode::kInvalidArgument, "metadata version={} does not found a cluster",
                        request.snapshot.version);
  } else if (cache_.get_cluster_id() == ClusterId{}) {
    result = cache_.apply_deltas({request.snapshot});
  } else if (cache_.get_cluster_id() != request.snapshot.cluster_id) {
    result = make_initialized_error(context_.get_node_id(), cache_.get_cluster_id());
  }
  if (!result) {
    on_reply(make_failure(result.error()));
    return;
  }
  cache_.wait_for_version(request.snapshot.version, [on_reply = std::move(on_reply)]() mutable {
    on_reply(Acknowledgement{});
  });
}

}  // namespace vrlog::control
