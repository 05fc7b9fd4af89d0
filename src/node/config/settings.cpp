#include "node/config/settings.h"

#include "node/config/bindings.h"

namespace vrlog::node {
namespace {

constexpr std::uint64_t kKiB = 1024;
constexpr std::uint64_t kMiB = 1024 * kKiB;
constexpr std::uint64_t kGiB = 1024 * kMiB;
constexpr std::uint64_t kTiB = 1024 * kGiB;

std::vector<Setting> bind_basic_settings(NodeConfig& config) {
  NodeOptions& options = config.options;
  return {
      {"node_id", bind_integer(options.node_id.value, 1, INT32_MAX),
       "The node's unique ID, which is also its Kafka broker ID. Required."},
      {"rack", bind_text(options.rack),
       "The failure domain. A partition's replicas are placed in different racks. Default: "
       "node-ID."},
      {"data_directory", bind_path(options.data_directory),
       "The directory of the node's data. It must exist. Required."},
      {"seeds", bind_addresses(options.seeds),
       "Peer addresses of some nodes of the cluster. Use the same list on every node."},
      {"kafka_listen_address", bind_address(options.kafka_listen_address),
       "The listener for Kafka clients."},
      {"peer_listen_address", bind_address(options.peer_listen_address),
       "The listener for other nodes."},
      {"admin_listen_address", bind_address(config.admin_listen_address),
       "The listener for the admin API, metrics and the status page."},
      {"kafka_advertised_address", bind_address(options.kafka_advertised_address),
       "The address that Kafka clients connect to. Default: kafka_listen_address."},
      {"peer_advertised_address", bind_address(options.peer_advertised_address),
       "The address that other nodes connect to. Default: peer_listen_address."},
      {"admin_advertised_address", bind_address(options.admin_advertised_address),
       "The address that admin clients connect to. Default: admin_listen_address."},
  };
}

std::vector<Setting> bind_security_settings(NodeConfig& config) {
  return {
      {"tls_ca_file", bind_path(config.tls_ca_file), "The cluster's CA certificate (PEM)."},
      {"tls_certificate_file", bind_path(config.tls_certificate_file),
       "The node's certificate (PEM). It enables mutual TLS on the peer and admin listeners."},
      {"tls_key_file", bind_path(config.tls_key_file), "The node's private key (PEM)."},
      {"kafka_security_protocol",
       bind_choice(config.kafka_security_protocol,
                   {{"PLAINTEXT", SecurityProtocol::kPlaintext},
                    {"SSL", SecurityProtocol::kSsl},
                    {"SASL_PLAINTEXT", SecurityProtocol::kSaslPlaintext},
                    {"SASL_SSL", SecurityProtocol::kSaslSsl}}),
       "The security.protocol of Kafka clients. With tls_certificate_file the default is "
       "SASL_SSL."},
      {"insecure", bind_boolean(config.is_insecure),
       "Allows listeners outside loopback without TLS and authentication."},
  };
}

std::vector<Setting> bind_process_settings(NodeConfig& config) {
  return {
      {"profile",
       bind_choice(config.profile, {{"default", Profile::kDefault}, {"small", Profile::kSmall}}),
       "Selects the defaults of the tuning settings. small fits hundreds of nodes on a machine."},
      {"shard_count", bind_integer(config.shard_count, 0, 256),
       "Event-loop threads, each with its own WAL. It is fixed when the data directory is "
       "formatted. 0 selects it from the available cores."},
      {"log_level",
       bind_choice(config.log_level, {{"debug", LogLevel::kDebug},
                                      {"info", LogLevel::kInfo},
                                      {"warning", LogLevel::kWarning},
                                      {"error", LogLevel::kError}}),
       "The lowest level that is written to standard error."},
      {"pid_file", bind_path(config.pid_file),
       "A file that receives the ID of the serving process once it listens."},
      {"binary_link", bind_path(config.binary_link),
       "A symbolic link that the node durably points to the binary that it runs. Supervisors "
       "start the node through it."},
  };
}

std::vector<Setting> bind_replication_settings(NodeConfig& config) {
  NodeOptions& options = config.options;
  return {
      {"heartbeat_interval", bind_duration(options.heartbeat_interval, 10ms, 10s),
       "The interval between heartbeats to each peer."},
      {"request_hold_timeout", bind_duration(options.request_hold_timeout, 10ms),
       "How long a request waits for its partition to have a primary."},
      {"primary_return_delay", bind_duration(options.primary_return_delay, 0ms),
       "How long a preferred primary must be caught up before it leads again."},
      {"entry_cache_size", bind_size(options.entry_cache_size, 64 * kKiB, kTiB),
       "Committed entries that each shard keeps in memory for peers that are catching up."},
      {"transfer_rate", bind_size(options.transfer_rate, 64 * kKiB, kTiB),
       "The node's limit on state transfer, in bytes a second."},
  };
}

std::vector<Setting> bind_storage_settings(NodeConfig& config) {
  NodeOptions& options = config.options;
  return {
      {"checkpoint_interval", bind_duration(options.checkpoint_interval, 100ms),
       "The longest interval between checkpoints of a replica that has new entries."},
      {"scrub_rate", bind_size(options.scrub_rate, 0, kTiB),
       "The rate at which the node verifies retained data, in bytes a second."},
  };
}

}  // namespace

std::vector<Setting> bind_settings(NodeConfig& config) {
  std::vector<Setting> settings;
  for (const auto bind_section :
       {bind_basic_settings, bind_security_settings, bind_process_settings,
        bind_replication_settings, bind_storage_settings}) {
    std::ranges::move(bind_section(config), std::back_inserter(settings));
  }
  return settings;
}

NodeConfig make_default_config(Profile profile) {
  NodeConfig config{.admin_listen_address = {"127.0.0.1", 9094}, .profile = profile};
  NodeOptions& options = config.options;
  options.kafka_listen_address = {"127.0.0.1", 9092};
  options.peer_listen_address = {"127.0.0.1", 9093};
  if (profile == Profile::kSmall) {
    config.shard_count = 1;
    options.entry_cache_size = 2 * kMiB;
    options.transfer_chunk_size = 256 * kKiB;
    options.scrub_rate = 256 * kKiB;
  }
  return config;
}

}  // namespace vrlog::node
