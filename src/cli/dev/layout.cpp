#include "cli/dev/layout.h"

#include <csignal>

#include "cli/certificates.h"
#include "cli/output.h"
#include "node/config/config.h"
#include "node/config/config_file.h"
#include "node/config/values.h"

namespace vrlog::cli {
namespace {

constexpr std::int64_t kPortsPerNode = 3;
constexpr std::int64_t kMaxSeedCount = 5;
// Larger clusters use the small profile.
constexpr std::int64_t kMaxDefaultProfileNodeCount = 12;
constexpr Duration kCertificateValidity = 3650 * 24h;

using Settings = std::map<std::string, std::string>;

struct Layout {
  std::int64_t node_count = 3;
  std::int64_t rack_count = 3;
  std::int64_t base_port = 9092;
  bool is_secure = false;
  Settings settings;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Layout, node_count, rack_count, base_port, is_secure, settings)

Result<Layout> resolve_layout(const Path& layout_path, const Layout& stored,
                              const Arguments& arguments) {
  Layout layout = stored;
  if (arguments.has_value("--nodes")) layout.node_count = arguments.get_integer("--nodes");
  if (arguments.has_value("--racks")) layout.rack_count = arguments.get_integer("--racks");
  if (arguments.has_value("--base-port")) layout.base_port = arguments.get_integer("--base-port");
  layout.is_secure |= arguments.is_enabled("--secure");
  for (const auto& [name, text] : arguments.get_key_values("--set")) layout.settings[name] = text;

  if (layout.base_port + (kPortsPerNode * layout.node_count) - 1 > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "{} nodes from base_port={} exceed port 65535",
                      layout.node_count, layout.base_port);
  }
  if (!exists(layout_path)) return layout;
  if (layout.base_port != stored.base_port || layout.is_secure != stored.is_secure) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} was created with base_port={} and secure={}, which cannot change",
                      layout_path.parent_path().string(), stored.base_port, stored.is_secure);
  }
  if (layout.settings != stored.settings || layout.rack_count != stored.rack_count) {
    if (layout.node_count <= stored.node_count) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "--set and --racks apply to new nodes only, and --nodes adds none; edit "
                        "each node.toml instead");
    }
    fmt::print(stderr,
               "--set and --racks apply to new nodes only; edit node.toml for the others.\n");
  }
  if (layout.node_count < stored.node_count) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "--nodes={} cannot remove any of the {} nodes; use `vrlog node decommission`",
                      layout.node_count, stored.node_count);
  }
  return layout;
}

// Every release must accept the result, so it may use only the settings of release 1.0.
Settings make_node_settings(const Layout& layout, NodeId id) {
  const auto make_address = [&](std::int64_t node_index, int port_index) {
    return fmt::format("127.0.0.1:{}",
                       layout.base_port + (kPortsPerNode * node_index) + port_index);
  };
  std::vector<std::string> seeds(std::min(layout.node_count, kMaxSeedCount));
  std::ranges::generate(seeds, [&, index = 0]() mutable { return make_address(index++, 1); });
  const std::int64_t index = id.value - 1;
  const bool is_small = layout.node_count > kMaxDefaultProfileNodeCount;
  Settings settings = layout.settings;
  settings.insert({{"node_id", fmt::format("{}", id)},
                   {"rack", fmt::format("rack-{}", index % layout.rack_count)},
                   {"data_directory", "data"},
                   {"seeds", fmt::to_string(fmt::join(seeds, ","))},
                   {"kafka_listen_address", make_address(index, 0)},
                   {"peer_listen_address", make_address(index, 1)},
                   {"admin_listen_address", make_address(index, 2)},
                   {"pid_file", "pid"},
                   {"binary_link", "vrlog"},
                   {"profile", is_small ? "small" : "default"}});
  if (settings.contains("data_directories")) settings.erase("data_directory");
  if (layout.is_secure) {
    settings.insert({{"tls_ca_file", "../tls/ca.crt"},
                     {"tls_certificate_file", fmt::format("../tls/node-{}.crt", id)},
                     {"tls_key_file", fmt::format("../tls/node-{}.key", id)}});
  }
  return settings;
}

std::string format_setting(const std::string& name, const std::string& text) {
  if (name == "seeds" && !text.empty()) {
    return fmt::format("[\"{}\"]", fmt::join(node::parse_addresses(text).value(), "\", \""));
  }
  if (const auto integer = node::parse_integer(text, 0, INT64_MAX)) return std::to_string(*integer);
  return text == "true" || text == "false" ? text : node::quote_toml_string(text);
}

Result<> create_node(const Path& cluster_directory, const Layout& layout, const LocalNode& node) {
  create_directories(node.data_directory);
  if (layout.is_secure) {
    TRY(issue_node_certificate(cluster_directory / "tls", node.id, {}, kCertificateValidity));
  }
  std::string text = "# Written by `vrlog dev up`, which keeps any later edits.\n";
  for (const auto& [name, value] : make_node_settings(layout, node.id)) {
    text += fmt::format("{} = {}\n", name, format_setting(name, value));
  }
  TRY(replace_file(node.config_path, text));
  // The node's start reports an invalid setting.
  if (const auto config = node::load_config({.path = node.config_path})) {
    for (const std::string& path : config->options.data_directories) create_directories(Path(path));
  }
  return {};
}

// A one-node cluster admits a second node only after a boot with more seeds.
Result<> extend_seeds(const Layout& layout, const LocalNode& node, Duration timeout) {
  const auto config = node::load_config({.path = node.config_path});
  if (!config || config->options.seeds.size() > 1) return {};
  std::string text = TRY(read_file(node.config_path));
  const std::string line =
      "\nseeds = " + format_setting("seeds", make_node_settings(layout, node.id).at("seeds"));
  const std::size_t start = text.find("\nseeds = [\"");
  if (start == std::string::npos) return {};
  text.replace(start, text.find('\n', start + 1) - start, line);
  TRY(stop_nodes({node}, SIGTERM, timeout));
  return replace_file(node.config_path, text);
}

}  // namespace

std::vector<Option> make_layout_options() {
  return {
      {"--nodes", "The number of nodes (default 3). A larger one adds nodes.",
       ValueType::kPositive},
      {"--racks", "The number of racks (default 3).", ValueType::kPositive},
      {"--base-port", "Node 1's Kafka port (default 9092). Each node takes three ports.",
       ValueType::kPositive},
      {"--secure", "Create certificates in DIR/tls, and require TLS and authentication.",
       ValueType::kFlag},
      make_list("--set", "A setting for the node.toml of each new node.", ValueType::kKeyValue)};
}

Result<std::vector<LocalNode>> create_missing_nodes(const Path& cluster_directory,
                                                    const Arguments& arguments) {
  const Path layout_path = cluster_directory / "layout.json";
  const bool is_new = !exists(layout_path);
  const Layout stored = is_new ? Layout{} : Json::parse(TRY(read_file(layout_path))).get<Layout>();
  const Layout layout = TRY(resolve_layout(layout_path, stored, arguments));
  if (const auto config = node::load_config({.flags = make_node_settings(layout, NodeId(1))});
      !config) {
    return make_error(ErrorCode::kInvalidArgument, "invalid --set: {}", config.error().message);
  }
  create_directories(cluster_directory);
  const Path tls_directory = cluster_directory / "tls";
  if (layout.is_secure && !exists(tls_directory)) {
    TRY(create_authority(tls_directory, kCertificateValidity));
    TRY(issue_client_certificate(tls_directory, "admin", "", kCertificateValidity));
  }
  // A node whose directory was deleted stays deleted.
  for (NodeId id(is_new ? 1 : stored.node_count + 1); id.value <= layout.node_count; ++id) {
    const LocalNode node(cluster_directory, id);
    if (!exists(node.config_path)) TRY(create_node(cluster_directory, layout, node));
  }
  if (stored.node_count == 1 && layout.node_count > 1) {
    TRY(extend_seeds(layout, LocalNode(cluster_directory, NodeId(1)),
                     arguments.get_duration("--timeout")));
  }
  TRY(replace_file(layout_path, Json(layout).dump(2) + "\n"));
  return find_local_nodes(cluster_directory);
}

}  // namespace vrlog::cli
