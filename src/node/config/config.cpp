#include "node/config/config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <filesystem>
#include <numeric>
#include <regex>

#include "io/disk.h"
#include "node/config/config_file.h"
#include "node/config/settings.h"
#include "node/config/values.h"
#include "storage/records.h"

namespace vrlog::node {
namespace {

std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    std::size_t diagonal = row[0]++;
    for (std::size_t index = 1; index < row.size(); ++index) {
      const std::size_t substitution = diagonal + (character == right[index - 1] ? 0 : 1);
      diagonal = row[index];
      row[index] = std::min({substitution, row[index] + 1, row[index - 1] + 1});
    }
  }
  return row.back();
}

std::string resolve_paths(const Assignment& assignment) {
  std::vector<std::string> paths = absl::StrSplit(assignment.text, ',', absl::SkipWhitespace());
  for (std::string& path : paths) {
    absl::StripAsciiWhitespace(&path);
    // The result has no trailing separator.
    path = (std::filesystem::path(assignment.base_directory) / path / "")
               .lexically_normal()
               .parent_path();
  }
  return fmt::to_string(fmt::join(paths, ","));
}

// Refuses the text of a shell or a template, which would otherwise be taken literally.
Result<> check_expansion(const std::string& text, std::string_view type_name) {
  if (type_name != kTextType && type_name != kPathType && type_name != kPathListType) return {};
  // An existing path can have these characters in other positions, and cannot be renamed as easily.
  static const std::regex path_pattern(
      R"((^|,)\s*~|(^|[,/])\$\w|\$[{(A-Z]|\{\{|%[A-Za-z_]\w{2,}%)");
  static const std::regex text_pattern(R"((^|,)\s*~|[$%`{}]|@\w+@|<[\w.-]+>)");
  if (!std::regex_search(text, type_name == kTextType ? text_pattern : path_pattern)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{:?} has a variable or a \"~\", which is not expanded; write its value", text);
}

// Includes every space except U+0020, format characters such as U+200B, and invalid UTF-8.
bool has_invisible_character(std::string text) {
  // The debug format escapes these two, and otherwise only the characters that are not printable.
  std::erase_if(text, [](char character) { return character == '"' || character == '\\'; });
  return fmt::format("{:?}", text) != '"' + text + '"';
}

Result<> apply_assignments(const Assignments& assignments, NodeConfig& config) {
  const std::vector<Setting> settings = bind_settings(config);
  for (const auto& [name, assignment] : assignments) {
    const Setting& setting = *std::ranges::min_element(settings, {}, [&](const Setting& candidate) {
      return compute_edit_distance(name, candidate.name);
    });
    if (setting.name != name) {
      return make_error(ErrorCode::kRefused,
                        "{}: this release has no setting {:?}; the closest name is {}",
                        assignment.origin, name, setting.name);
    }
    if (assignment.is_array && setting.field.type_name != kAddressListType &&
        setting.field.type_name != kPathListType) {
      return make_error(ErrorCode::kRefused, "{}: {}: expected one value, found an array",
                        assignment.origin, name);
    }
    std::string text =
        setting.field.type_name == kPathListType ? resolve_paths(assignment) : assignment.text;
    if (setting.field.type_name == kPathType && !text.empty()) {
      text = (std::filesystem::path(assignment.base_directory) / text).lexically_normal();
    }
    const Result<> result = check_expansion(assignment.text, setting.field.type_name).and_then([&] {
      return setting.field.parse_value(text);
    });
    if (!result) {
      return make_error(ErrorCode::kRefused, "{}: {}: {}", assignment.origin, name,
                        result.error().message);
    }
    config.origins[name] = assignment.origin;
  }
  return {};
}

// Takes a missing node_id from the environment, and replaces the value "hostname".
Result<> resolve_node_id(Assignments& assignments) {
  constexpr const char* kVariable = "VRLOG_NODE_ID";
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread changes the environment.
  if (const char* value = std::getenv(kVariable))
    assignments.try_emplace("node_id", Assignment{.text = value, .origin = kVariable});
  const auto assignment = assignments.find("node_id");
  if (assignment == assignments.end() || assignment->second.text != "hostname") return {};
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  ::gethostname(buffer.data(), HOST_NAME_MAX);
  const std::string host_name = buffer.data();
  const std::string label = host_name.substr(0, host_name.find('.'));
  const Result<std::uint64_t> id =
      parse_integer(label.substr(label.find_last_not_of("0123456789") + 1), 1, INT32_MAX);
  if (!id) {
    return make_error(ErrorCode::kRefused,
                      "{}: node_id: the first label of the host name {:?} must end in a number "
                      "from 1; in a StatefulSet, set spec.ordinals.start to 1",
                      assignment->second.origin, host_name);
  }
  assignment->second.text = std::to_string(*id);
  return {};
}

// Fills the defaults that depend on other settings, and checks the rules between settings.
class ConfigResolver {
 public:
  ConfigResolver(const ConfigSource& source, const Assignments& assignments, NodeConfig& config)
      : source_(source), assignments_(assignments), config_(config) {}

  Result<> resolve_config() {
    NodeOptions& options = config_.options;
    if (options.node_id == NodeId{}) return refuse_setting("node_id", "is required");
    TRY(check_data_directories());
    absl::StripAsciiWhitespace(&options.rack);
    if (options.rack.empty() && assignments_.contains("rack"))
      return refuse_setting("rack", "is empty; name the failure domain, or remove the setting");
    if (has_invisible_character(options.rack)) {
      return refuse_setting(
          "rack",
          fmt::format("{:?} has an invisible character, such as a no-break space; remove it",
                      options.rack));
    }
    if (options.rack.empty()) options.rack = fmt::format("node-{}", options.node_id);
    if (options.storage.wal_size % io::kBlockSize != 0) {
      return refuse_setting("wal_size", "must be a multiple of 4KiB");
    }
    if (options.replica.failure_timeout < 3 * options.heartbeat_interval) {
      return refuse_setting("failure_timeout", "must be at least 3 times heartbeat_interval");
    }
    // Heartbeats are sent at ticks.
    options.heartbeat_interval = std::max<Duration>(
        options.heartbeat_interval / options.tick_interval * options.tick_interval,
        options.tick_interval);
    TRY(resolve_tls());
    options.kafka.requires_authentication = config_.has_kafka_sasl();
    // With TLS, the admin port needs a certificate for the same operations.
    options.kafka.allows_anonymous_user_access = !config_.has_tls();
    TRY(resolve_listener("kafka", options.kafka_listen_address, options.kafka_advertised_address,
                         config_.kafka_security_protocol == SecurityProtocol::kSaslSsl));
    TRY(resolve_listener("peer", options.peer_listen_address, options.peer_advertised_address,
                         config_.has_tls()));
    return resolve_listener("admin", config_.admin_listen_address, options.admin_advertised_address,
                            config_.has_tls());
  }

 private:
  Result<> refuse_setting(const std::string& name, std::string_view cause) const {
    const auto assignment = assignments_.find(name);
    std::string origin =
        assignment != assignments_.end() ? assignment->second.origin : source_.path;
    if (origin.empty()) origin = make_flag_name(name);
    return make_error(ErrorCode::kRefused, "{}: {} {}", origin, name, cause);
  }

  Result<> check_data_directories() const {
    const NodeOptions& options = config_.options;
    const std::vector<std::string>& paths = options.data_directories;
    if (paths.empty() && options.data_directory.empty())
      return refuse_setting("data_directory", "is required");
    if (!paths.empty() && !options.data_directory.empty())
      return refuse_setting("data_directories",
                            "replaces data_directory; move that path into the list");
    if (paths.size() > storage::kMaxVolumeCount) {
      return refuse_setting(
          "data_directories",
          fmt::format("has {} paths, and the limit is {}", paths.size(), storage::kMaxVolumeCount));
    }
    for (const std::string& path : paths) {
      for (const std::string& other : paths) {
        std::error_code error;
        if (&path == &other || (path != other && !std::filesystem::equivalent(path, other, error)))
          continue;
        return refuse_setting("data_directories",
                              fmt::format("names the directory {} twice", path));
      }
    }
    return {};
  }

  Result<> resolve_tls() {
    const std::map<std::string, std::string> files{
        {"tls_ca_file", config_.tls_ca_file},
        {"tls_certificate_file", config_.tls_certificate_file},
        {"tls_key_file", config_.tls_key_file}};
    const auto is_unset = [](const auto& file) { return file.second.empty(); };
    if (std::ranges::all_of(files, is_unset) && !config_.has_kafka_tls()) return {};
    if (const auto file = std::ranges::find_if(files, is_unset); file != files.end()) {
      return refuse_setting(file->first, "is required for TLS; `vrlog cert` creates the files");
    }
    std::error_code error;
    const auto key_status = std::filesystem::status(config_.tls_key_file, error);
    using std::filesystem::perms;
    if (!error && (key_status.permissions() & perms::others_all) != perms::none) {
      return refuse_setting(
          "tls_key_file",
          fmt::format("is accessible to every user; run `chmod o= {}`", config_.tls_key_file));
    }
    if (!assignments_.contains("kafka_security_protocol")) {
      config_.kafka_security_protocol = SecurityProtocol::kSaslSsl;
    }
    return {};
  }

  Result<> resolve_listener(const std::string& prefix, const io::Address& listen_address,
                            io::Address& advertised_address, bool is_secure) {
    const std::string name = prefix + "_listen_address";
    if (!is_loopback_host(listen_address.host) && !is_secure && !config_.is_insecure) {
      return refuse_setting(
          name, fmt::format("{} is not a loopback address, so it needs TLS and authentication: {}, "
                            "or pass --insecure",
                            listen_address,
                            config_.has_tls()
                                ? "set kafka_security_protocol to SASL_SSL"
                                : "set tls_ca_file, tls_certificate_file and tls_key_file"));
    }
    if (const auto [other, is_new] = listeners_.emplace(listen_address, name); !is_new) {
      return refuse_setting(name, fmt::format("{} equals {}", listen_address, other->second));
    }
    if (advertised_address.host.empty()) advertised_address = listen_address;
    if (is_wildcard_host(advertised_address.host)) {
      return refuse_setting(
          prefix + "_advertised_address",
          fmt::format("must name this machine; {} is a wildcard address", advertised_address));
    }
    return {};
  }

  const ConfigSource& source_;
  const Assignments& assignments_;
  NodeConfig& config_;
  std::map<io::Address, std::string> listeners_;
};

}  // namespace

Result<NodeConfig> load_config(const ConfigSource& source,
                               std::optional<std::string> file_content) {
  Assignments assignments;
  if (!source.path.empty()) {
    if (!file_content) file_content = TRY(read_config_text(source.path));
    assignments = TRY(parse_config_text(*file_content, source.path));
  }
  for (const auto& [name, text] : source.flags) {
    assignments[name] = {.text = text,
                         .origin = make_flag_name(name),
                         .base_directory = std::filesystem::current_path()};
  }
  TRY(resolve_node_id(assignments));
  // The first pass finds the profile, whose defaults the second pass overrides.
  NodeConfig config;
  TRY(apply_assignments(assignments, config));
  config = make_default_config(config.profile);
  TRY(apply_assignments(assignments, config));
  TRY(ConfigResolver(source, assignments, config).resolve_config());
  config.file_content = file_content.value_or("");
  return config;
}

std::vector<std::string> make_config_arguments(const ConfigSource& source) {
  std::vector<std::string> arguments;
  if (!source.path.empty()) arguments = {"--config", std::filesystem::absolute(source.path)};
  for (const auto& [name, text] : source.flags) {
    // CLI11 reads "--name=" as a flag whose value is the next argument.
    if (text.empty()) {
      arguments.insert(arguments.end(), {make_flag_name(name), text});
    } else {
      arguments.push_back(fmt::format("{}={}", make_flag_name(name), text));
    }
  }
  return arguments;
}

std::string make_flag_name(std::string setting_name) {
  std::ranges::replace(setting_name, '_', '-');
  return "--" + setting_name;
}

}  // namespace vrlog::node
