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
       "The node's unique ID, which is also its Kafka broker ID. Required, unless VRLOG_NODE_ID "
       "has "
       "it. hostname means the number that ends the first label of the host name."},
      {"rack", bind_text(options.rack),
       "The failure domain. A partition's replicas are placed in different racks. Default: "
       "node-ID."},
      {"data_directory", bind_path(options.data_directory),
       "The directory of the node's data. It must exist. Required without data_directories."},
      {"data_directories", bind_paths(options.data_directories),
       "Instead of data_directory: one directory on each of up to 24 disks."},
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

FieldBinding bind_frontend_count(NodeOptions& options) {
  return {.type_name = "INTEGER or auto",
          .parse_value = [&options](std::string_view text) -> Result<> {
            options.can_add_frontends = text == "auto";
            options.frontend_count = TRY(parse_integer(text == "auto" ? "1" : text, 0, 256));
            return {};
          },
          .format_value =
              [&options] {
                return options.can_add_frontends ? "auto" : std::to_string(options.frontend_count);
              }};
}

std::vector<Setting> bind_process_settings(NodeConfig& config) {
  return {
      {"profile",
       bind_choice(config.profile, {{"default", Profile::kDefault}, {"small", Profile::kSmall}}),
       "Selects the defaults of the tuning settings. small fits hundreds of nodes on a machine."},
      {"shard_count", bind_integer(config.shard_count, 1, 256),
       "Event-loop threads that host replicas, each with its own WAL in each data directory. If it "
       "is not set, a new node chooses it from its cores, memory and disks, and keeps it."},
      {"frontend_count", bind_frontend_count(config.options),
       "Further event-loop threads, which take client connections from saturated ones. auto adds "
       "them as the load requires, up to the cores that the CPU affinity and the cgroup allow."},
      {"wal_write_method",
       bind_choice(config.wal_write_method, {{"io_uring", io::WriteMethod::kIoUring},
                                             {"threads", io::WriteMethod::kThreads}}),
       "How WAL writes reach the kernel. threads takes more CPU, is visible to strace, and is also "
       "used where the kernel refuses io_uring."},
      {"log_level",
       bind_choice(config.log_level, {{"debug", LogLevel::kDebug},
                                      {"info", LogLevel::kInfo},
                                      {"warning", LogLevel::kWarning},
                                      {"error", LogLevel::kError}}),
       "The lowest level that is written to standard error. debug adds a line for each checkpoint "
       "and each chunk of repaired records."},
      {"pid_file", bind_path(config.pid_file),
       "A file that receives the ID of the serving process once it listens."},
      {"binary_link", bind_path(config.binary_link),
       "A symbolic link that the node durably points to the binary that it runs. Supervisors "
       "start the node through it."},
      {"release_directory", bind_path(config.release_directory),
       "`upgrade start --release NAME` runs NAME/vrlog in it. Default: releases beside node.toml "
       "if "
       "that exists, and otherwise /usr/lib/vrlog/releases."},
  };
}

std::vector<Setting> bind_replication_settings(NodeConfig& config) {
  NodeOptions& options = config.options;
  return {
      {"heartbeat_interval", bind_duration(options.heartbeat_interval, 10ms, 10s),
       "The interval between heartbeats to each peer."},
      {"failure_timeout", bind_duration(options.replica.failure_timeout, 100ms, 1min),
       "A peer that is silent, or a disk write that is incomplete, for this long has failed."},
      {"cold_start_quorum",
       bind_choice(options.replica.cold_start_quorum,
                   {{"majority", vsr::ColdStartQuorum::kMajority},
                    {"strict", vsr::ColdStartQuorum::kStrict}}),
       "strict: a member that cannot prove its disk current, as after a reboot, needs a serving "
       "group or one member more than a majority. majority states that this disk is never "
       "restored."},
      {"boot_wait", bind_duration(options.replica.boot_wait, 0ms),
       "How long after a boot a view change waits for every member before a majority suffices."},
      {"offset_block_size", bind_integer(options.replica.offset_block_size, 1, INT32_MAX),
       "The number of offsets that one write of the durable record reserves."},
      {"request_hold_timeout", bind_duration(options.request_hold_timeout, 10ms),
       "How long a request waits for its partition to have a primary that answers."},
      {"primary_return_delay", bind_duration(options.primary_return_delay, 0ms),
       "How long a preferred primary must be caught up before it leads again."},
      {"disk_failure_timeout", bind_duration(options.disk_failure_timeout, 2s),
       "One of several disks has failed if a write takes this long while another disk works."},
      {"slow_node_threshold", bind_duration(options.slow_node_threshold, 1ms),
       "The least disk, network or scheduling delay at which a node can count as slow."},
      {"entry_cache_size", bind_size(options.entry_cache_size, 64 * kKiB, kTiB),
       "Committed entries that each shard keeps in memory for peers that are catching up."},
      {"transfer_rate", bind_size(options.transfer_rate, 64 * kKiB, kTiB),
       "The node's limit on state transfer, in bytes a second."},
      {"digest_interval", bind_duration(options.digest_interval, 100ms),
       "The interval at which the replicas of a group compare their states."},
  };
}

std::vector<Setting> bind_storage_settings(NodeConfig& config) {
  NodeOptions& options = config.options;
  return {
      {"wal_size", bind_size(options.storage.wal_size, storage::kMinWalSize, 4 * kGiB),
       "The size of each shard's WAL, fixed when the data directory is formatted. A batch must fit "
       "in an eighth of it."},
      {"min_free_space", bind_size(options.storage.min_available_bytes, 0, 1024 * kTiB),
       "Appends are refused while the data file system has less space available."},
      {"write_buffer_size", bind_size(options.segments.write_buffer_size, kMiB, kTiB),
       "Committed records that each shard may hold in memory before they are in segment files."},
      {"page_cache_window", bind_size(options.segments.page_cache_window, 0, 64 * kGiB),
       "The newest bytes of each segment that stay in the page cache once they are synced. "
       "Consumers that lag further read from the disk."},
      {"tail_cache_size", bind_size(options.segments.tail_cache_size, 0, kTiB),
       "Recent records that each shard keeps in memory for consumers."},
      {"checkpoint_interval", bind_duration(options.checkpoint_interval, 100ms),
       "The longest interval between checkpoints of a replica that has new entries, unless it "
       "would rewrite a large state for few of them."},
      {"scrub_rate", bind_size(options.scrub_rate, 0, kTiB),
       "The rate at which the node verifies retained data, in bytes a second."},
      {"scrub_interval", bind_duration(options.scrub_interval, 10ms, 30 * 24h),
       "The delay before each pass of the scrubber."},
  };
}

std::vector<Setting> bind_control_settings(NodeConfig& config) {
  control::ControlOptions& control = config.options.control;
  return {
      {"session_timeout", bind_duration(control.session_timeout, 1s, 5min),
       "The control group reports a node that is silent for this long as down."},
      {"rereplication_delay", bind_duration(control.rereplication_delay, 1s, 3650 * 24h),
       "The replicas of a node that is down for this long are rebuilt on other nodes."},
      {"topic_purge_delay", bind_duration(control.topic_purge_delay, 0s, 3650 * 24h),
       "A deleted topic can be restored for this long, unless a disk is full."},
      {"record_deletion_delay", bind_duration(control.record_deletion_delay, 0s, 30 * 24h),
       "A shorter retention or DeleteRecords can be undone for this long, unless a disk is full."},
      {"max_moves_per_node", bind_integer(control.max_moves_per_node, 1, 1000),
       "The number of replicas that a rebalance copies to one node at a time."},
      {"consumer_group_partition_count",
       bind_integer(control.consumer_group_partition_count, 0, 1000),
       "The partitions that store consumer groups, fixed at first use. 0 means one for each node, "
       "from 4 to 64."},
  };
}

std::vector<Setting> bind_client_settings(NodeConfig& config) {
  kafka::ServerOptions& kafka = config.options.kafka;
  return {
      {"max_connection_count", bind_integer(kafka.max_connection_count, 1, INT32_MAX),
       "The limit on the Kafka connections of each shard."},
      {"max_request_size", bind_size(kafka.max_request_size, 64 * kKiB, kGiB),
       "A larger Kafka request closes its connection."},
      {"max_fetch_size", bind_size(kafka.max_fetch_size, 64 * kKiB, 128 * kMiB),
       "The limit on the records of one Fetch response, except for its first batch."},
      {"input_buffer_size", bind_size(kafka.input_budget, kMiB, kTiB),
       "Each shard's limit on incomplete requests and, separately, on uncommitted appends."},
      {"output_buffer_size", bind_size(kafka.output_budget, kMiB, kTiB),
       "Each shard's limit on responses that clients have not read."},
      {"enable_transactions", bind_boolean(kafka.allows_transactions),
       "Whether transactional producers can start on this node."},
      {"authentication_timeout", bind_duration(kafka.authentication_timeout, 100ms),
       "The time that a Kafka connection has to authenticate."},
      {"client_address_ttl", bind_duration(config.client_address_ttl, 0ms, 1h),
       "How long clients cache the IP address of a host name. A node that returns with a new "
       "address "
       "takes no primaries and is not ready for this long after its name resolves to it."},
      {"incomplete_request_timeout", bind_duration(kafka.incomplete_request_timeout, 100ms),
       "The time that a Kafka connection may stop sending in the middle of a request."},
  };
}

}  // namespace

std::vector<Setting> bind_settings(NodeConfig& config) {
  std::vector<Setting> settings;
  for (const auto bind_section :
       {bind_basic_settings, bind_security_settings, bind_process_settings,
        bind_replication_settings, bind_storage_settings, bind_control_settings,
        bind_client_settings}) {
    std::ranges::move(bind_section(config), std::back_inserter(settings));
  }
  return settings;
}

NodeConfig make_default_config(Profile profile) {
  NodeConfig config{.admin_listen_address = {"127.0.0.1", 9094}, .profile = profile};
  NodeOptions& options = config.options;
  options.kafka_listen_address = {"127.0.0.1", 9092};
  options.peer_listen_address = {"127.0.0.1", 9093};
  options.frontend_count = profile == Profile::kSmall ? 0 : 1;
  options.can_add_frontends = profile != Profile::kSmall;
  options.storage.reserve_file_size = profile == Profile::kSmall ? 5 * kMiB : 24 * kMiB;
  options.storage.kept_reserve_size = profile == Profile::kSmall ? 4 * kMiB : 16 * kMiB;
  if (profile == Profile::kSmall) {
    options.entry_cache_size = 2 * kMiB;
    options.transfer_chunk_size = 256 * kKiB;
    options.scrub_rate = 256 * kKiB;
    // An eighth of the WAL holds a batch of Kafka's default maximum size.
    options.storage.wal_size = 12 * kMiB;
    options.segments.write_buffer_size = 4 * kMiB;
    options.segments.tail_cache_size = kMiB;
    options.segments.index_cache_size = 256 * kKiB;
    options.replica.max_pipeline_size = kMiB;
    options.kafka.max_request_size = 4 * kMiB;
    options.kafka.max_fetch_size = kMiB;
    options.kafka.input_budget = 4 * kMiB;
    options.kafka.output_budget = 8 * kMiB;
  }
  return config;
}

}  // namespace vrlog::node
