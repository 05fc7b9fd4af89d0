#include "cli/dev/readiness.h"

#include <set>

#include "cli/progress.h"
#include "format/failure_codes.h"
#include "node/config/config.h"

namespace vrlog::cli {
namespace {

constexpr Duration kRequestTimeout = 30s;

// Like wait_until_done, but a transient error is a reason to wait.
Result<> poll_nodes(NodeLauncher& launcher, Duration timeout, auto get_pending_reason) {
  return wait_until_done(timeout, [&]() -> Result<std::string> {
    TRY(launcher.check_exits());
    return get_pending_reason().or_else(describe_transient_error);
  });
}

// The default of cluster.init depends on which nodes have reached a seed so far.
Result<std::vector<std::uint32_t>> choose_control_nodes(const std::vector<LocalNode>& nodes) {
  std::vector<std::uint32_t> node_ids;
  std::set<std::string> racks;
  for (const LocalNode& node : std::span(nodes).first(std::min<std::size_t>(nodes.size(), 5))) {
    node_ids.push_back(node.id.value);
    racks.insert(TRY(node::load_config({node.config_path})).options.rack);
  }
  if (racks.size() < 5) node_ids.resize(nodes.size() < 3 ? 1 : 3);
  return node_ids;
}

Result<Json> fetch_node_status(const LocalNode& node) {
  return TRY(create_admin_client(node)).call_operation("node.status");
}

}  // namespace

Result<AdminClient> create_admin_client(const LocalNode& node) {
  const node::NodeConfig config = TRY(node::load_config({node.config_path}));
  std::optional<node::TlsFiles> tls;
  if (config.has_tls()) {
    const Path directory = Path(config.tls_ca_file).parent_path();
    tls = {config.tls_ca_file, directory / "admin.crt", directory / "admin.key"};
  }
  return AdminClient({config.options.admin_advertised_address}, tls, kRequestTimeout);
}

Result<> initialize_if_new(const std::vector<LocalNode>& nodes, NodeLauncher& launcher,
                           Duration timeout) {
  return poll_nodes(launcher, timeout, [&]() -> Result<std::string> {
    for (const LocalNode& node : nodes) {
      if (TRY(fetch_node_status(node)).at("metadata_version") != 0) return "";
    }
    const auto result =
        TRY(create_admin_client(nodes[0]))
            .call_operation("cluster.init", {{"control_nodes", TRY(choose_control_nodes(nodes))}});
    if (result || result.error().code == ErrorCode::kAlreadyExists) return "";
    return tl::unexpected(result.error());
  });
}

Result<> confirm_restore_if_alone(const std::vector<LocalNode>& nodes, NodeLauncher& launcher,
                                  Duration timeout) {
  if (nodes.size() > 1) return {};
  // The other nodes' directories may have been moved or lost.
  if (TRY(node::load_config({nodes[0].config_path})).options.seeds.size() > 1) return {};
  return poll_nodes(launcher, timeout, [&]() -> Result<std::string> {
    AdminClient client = TRY(create_admin_client(nodes[0]));
    const nlohmann::json status = TRY(client.call_operation("node.status"));
    const nlohmann::json& replicas = status.at("replicas");
    if (replicas.empty()) return "the node has started no replica";
    for (const nlohmann::json& replica : replicas) {
      // Nobody has chosen this loss, as they have that of a restore.
      const std::string reason = replica.value("wait_reason", "");
      if (replica.value("has_lost_writes",
                        format::decode_legacy_problem(reason) == ReplicaProblem::kLostWrites))
        return make_error(ErrorCode::kFailedPrecondition, "a replica waits because {}", reason);
    }
    // A learner stands for a replica whose files are lost, which no restore of this node explains.
    const bool has_learner = std::any_of(
        replicas.begin(), replicas.end(),
        [](const nlohmann::json& replica) { return replica.value("role", "") == "learner"; });
    // The same holds for one that does not run, whose directory would become an archive.
    std::size_t directory_count = 0;
    for (const nlohmann::json& disk : status.value("disks", nlohmann::json::array()))
      directory_count += disk.at("replica_count").get<std::size_t>();
    if (!has_learner && directory_count <= replicas.size())
      TRY(client.call_operation("node.confirm_restore"));
    return "";
  });
}

Result<> wait_until_nodes_ready(std::vector<LocalNode> nodes, NodeLauncher& launcher,
                                Duration timeout) {
  return poll_nodes(launcher, timeout, [&]() -> Result<std::string> {
    for (; !nodes.empty(); nodes.pop_back()) {
      const Json status = TRY(fetch_node_status(nodes.back()));
      if (!status.at("is_ready")) {
        return fmt::format("node {} is not ready: {}", nodes.back().id,
                           format_value(status.at("waiting_for")));
      }
    }
    return "";
  });
}

Result<> wait_until_cluster_healthy(const LocalNode& node, NodeLauncher& launcher,
                                    Duration timeout) {
  AdminClient client = TRY(create_admin_client(node));
  return poll_nodes(launcher, timeout, [&]() -> Result<std::string> {
    const Json status = TRY(client.call_operation("cluster.status", {{"max_groups", 0}}));
    // No wait ends a loss of records.
    if (status.at("is_healthy") ||
        (status.value("unreadable_group_count", 0) > 0 && status.at("is_restart_safe")))
      return "";
    return fmt::format("{} of {} nodes are up, and {} groups are unhealthy",
                       format_value(status.at("live_node_count")),
                       format_value(status.at("node_count")),
                       format_value(status.at("unhealthy_group_count")));
  });
}

}  // namespace vrlog::cli
