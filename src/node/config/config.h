#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/log.h"
#include "base/result.h"
#include "io/linux/linux_event_loop.h"
#include "node/options.h"

namespace vrlog::node {

// Selects the defaults of the settings that size memory, files and threads.
enum class Profile : std::uint8_t { kDefault, kSmall };

// Kafka's security.protocol.
enum class SecurityProtocol : std::uint8_t { kPlaintext, kSsl, kSaslPlaintext, kSaslSsl };

// Everything that node.toml and the flags of `node start` set. settings.cpp describes each field.
struct NodeConfig {
  // build_version and build_id are left for the process to fill.
  NodeOptions options;
  io::Address admin_listen_address;

  Profile profile = Profile::kDefault;
  // Applies when the data directory is formatted.
  std::uint32_t shard_count = 1;
  io::WriteMethod wal_write_method = io::WriteMethod::kIoUring;
  // The JVM's default networkaddress.cache.ttl, and librdkafka's timeout for a connection attempt.
  Duration client_address_ttl = 30s;
  LogLevel log_level = LogLevel::kInfo;

  // Absolute paths, or empty if unset.
  std::string pid_file;
  std::string binary_link;
  std::string release_directory;
  std::string tls_ca_file;
  std::string tls_certificate_file;
  std::string tls_key_file;

  SecurityProtocol kafka_security_protocol = SecurityProtocol::kPlaintext;
  // Saves the certificates of a cluster whose listeners are outside loopback. It is off because
  // anyone who reaches a port then controls the cluster; turn it on only in an isolated network.
  // See journal/design/admin-authentication.md.
  bool is_insecure = false;

  // The file and line, or the flag, of each setting that is set.
  std::map<std::string, std::string> origins;
  // The text of node.toml.
  std::string file_content;

  // Whether the peer and admin listeners use mutual TLS.
  bool has_tls() const { return !tls_certificate_file.empty(); }
  bool has_kafka_tls() const {
    return kafka_security_protocol == SecurityProtocol::kSsl ||
           kafka_security_protocol == SecurityProtocol::kSaslSsl;
  }
  bool has_kafka_sasl() const {
    return kafka_security_protocol == SecurityProtocol::kSaslPlaintext ||
           kafka_security_protocol == SecurityProtocol::kSaslSsl;
  }
};

struct ConfigSource {
  // The path of node.toml, or empty if only flags are given.
  std::string path;
  // The text of each flag, by setting name. Flags take precedence over the file.
  std::map<std::string, std::string> flags;
};

// Reads, completes and validates a configuration. Every error is kRefused, and names the file and
// line or the flag.
// file_content replaces the present content of source.path.
Result<NodeConfig> load_config(const ConfigSource& source,
                               std::optional<std::string> file_content = {});

// Returns the arguments that make `vrlog node start` load source.
std::vector<std::string> make_config_arguments(const ConfigSource& source);

// Returns "--data-directory" for "data_directory".
std::string make_flag_name(std::string setting_name);

}  // namespace vrlog::node
