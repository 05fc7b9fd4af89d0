#include "cli/mirror/options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "cli/admin_client.h"
#include "cli/files.h"
#include "cli/kafka/client.h"
#include "cli/mirror/source_client.h"
#include "cli/password.h"
#include "control/topic_settings.h"

namespace vrlog::cli {
namespace {

Result<> parse_property(const std::string& line, Properties& properties) {
  if (line.empty() || line.starts_with('#')) return {};
  const std::size_t separator = line.find('=');
  if (separator == std::string::npos)
    return make_error(ErrorCode::kInvalidArgument, "expected KEY=VALUE");
  std::string name = line.substr(0, separator);
  std::string value = line.substr(separator + 1);
  absl::StripAsciiWhitespace(&name);
  absl::StripAsciiWhitespace(&value);
  TRY(validate_source_property(name, value));
  if (properties.emplace(name, value).second) return {};
  return make_error(ErrorCode::kInvalidArgument, "property {:?} is set twice", name);
}

Result<Properties> read_properties(const std::string& path) {
  const std::string text = TRY(read_text_file(path));
  Properties properties;
  for (std::size_t line_number = 1; const auto line : absl::StrSplit(text, '\n')) {
    const Result<> result =
        parse_property(std::string(absl::StripAsciiWhitespace(line)), properties);
    if (!result)
      return make_error(result.error().code, "{}:{}: {}", path, line_number,
                        result.error().message);
    ++line_number;
  }
  return properties;
}

Result<Properties> parse_source_properties(const Arguments& arguments) {
  Properties properties;
  if (arguments.has_value("--from-config"))
    properties = TRY(read_properties(arguments.get_text("--from-config")));
  properties["bootstrap.servers"] = arguments.get_text("--from");
  const bool uses_tls = arguments.has_value("--from-tls-ca-file");
  if (uses_tls) properties["ssl.ca.location"] = arguments.get_text("--from-tls-ca-file");
  if (arguments.has_value("--from-user") != arguments.has_value("--from-password-file")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--from-user and --from-password-file require each other");
  }
  if (arguments.has_value("--from-user")) {
    properties["sasl.username"] = arguments.get_text("--from-user");
    properties["sasl.password"] =
        TRY(read_password_file(arguments.get_text("--from-password-file")));
    // librdkafka also accepts the name sasl.mechanisms, which is applied later.
    properties.emplace("sasl.mechanism", "SCRAM-SHA-512");
    properties.emplace("security.protocol", uses_tls ? "sasl_ssl" : "sasl_plaintext");
  }
  if (uses_tls) properties.emplace("security.protocol", "ssl");
  return properties;
}

Result<partition::Compression> parse_compression(const std::string& text) {
  constexpr std::array kNames{"none", "gzip", "snappy", "lz4", "zstd"};
  const auto* const name = std::ranges::find(kNames, text);
  if (name != kNames.end()) return static_cast<partition::Compression>(name - kNames.begin());
  return make_error(ErrorCode::kInvalidArgument, "--compression={:?} is not one of {}", text,
                    fmt::to_string(fmt::join(kNames, ", ")));
}

Option make_path_option(std::string name, std::string description) {
  return {.name = std::move(name), .description = std::move(description), .placeholder = "PATH"};
}

}  // namespace

std::vector<Option> make_mirror_options() {
  Option topic = make_list("--topic", "A topic to copy.");
  topic.is_required = true;
  std::vector<Option> options{
      {.name = "--from",
       .description = "Kafka addresses of the source cluster.",
       .type = ValueType::kAddresses,
       .is_required = true},
      topic,
      {"--follow", "Keep copying until every topic is promoted.", ValueType::kFlag},
      {"--renumber",
       "Accept a source with gaps: assign new offsets, and translate committed offsets.",
       ValueType::kFlag},
      make_list("--group", "Copy the committed offsets of this group. Default: all groups."),
      {"--skip-groups", "Copy no committed offsets.", ValueType::kFlag},
      {"--skip-settings", "Do not read the source's topic settings.", ValueType::kFlag},
      make_list("--config", "A topic setting that replaces the source's.", ValueType::kKeyValue),
      {"--replicas", "The replicas of each partition of a new topic.", ValueType::kPositive},
      {.name = "--compression",
       .description = "The codec of the copied batches: none, gzip, snappy, lz4 or zstd.",
       .placeholder = "CODEC",
       .default_value = "none"},
      {.name = "--threads",
       .description = "The number of threads that share the partitions.",
       .type = ValueType::kPositive,
       .default_value = "4"},
      {.name = "--sync-interval",
       .description = "How often --follow copies settings and committed offsets.",
       .type = ValueType::kDuration,
       .default_value = "2s"},
      make_path_option("--from-tls-ca-file", "Use TLS to the source, and trust this authority."),
      {"--from-user", "Authenticate to the source as this user, by default with SCRAM-SHA-512."},
      make_path_option("--from-password-file", "A file whose first line is that user's password."),
      make_path_option("--from-config", "A file of librdkafka properties for the source.")};
  for (const Option& option : join_options(make_kafka_options(), make_admin_options("60s"))) {
    if (std::ranges::find(options, option.name, &Option::name) == options.end())
      options.push_back(option);
  }
  return options;
}

Result<MirrorOptions> parse_mirror_options(const Arguments& arguments) {
  MirrorOptions options{.groups = arguments.get_texts("--group"),
                        .should_follow = arguments.is_enabled("--follow"),
                        .should_renumber = arguments.is_enabled("--renumber"),
                        .should_copy_settings = !arguments.is_enabled("--skip-settings"),
                        .should_copy_groups = !arguments.is_enabled("--skip-groups"),
                        .sync_interval = arguments.get_duration("--sync-interval"),
                        .timeout = arguments.get_duration("--timeout")};
  if (!options.groups.empty() && !options.should_copy_groups)
    return make_error(ErrorCode::kInvalidArgument, "--group contradicts --skip-groups");
  options.thread_count = arguments.get_integer("--threads");
  options.source_properties = TRY(parse_source_properties(arguments));
  options.compression = TRY(parse_compression(arguments.get_text("--compression")));
  if (arguments.has_value("--replicas"))
    options.replica_count = arguments.get_integer("--replicas");
  for (const std::string& topic : arguments.get_texts("--topic")) {
    TRY(control::validate_topic_name(topic));
    options.topics.insert(topic);
  }
  for (const auto& [name, value] : arguments.get_key_values("--config"))
    options.setting_overrides[name] = TRY(control::normalize_setting(name, value));
  return options;
}

}  // namespace vrlog::cli
