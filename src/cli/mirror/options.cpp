#include "cli/mirror/options.h"

#include "cli/admin_command.h"
#include "cli/kafka/client.h"
#include "cli/mirror/source_properties.h"
#include "cli/mirror/topic_codecs.h"
#include "control/topic_settings.h"

namespace vrlog::cli {
namespace {

Option make_path_option(std::string name, std::string description) {
  return {.name = std::move(name), .description = std::move(description), .placeholder = "PATH"};
}

}  // namespace

std::vector<Option> make_mirror_options() {
  Option topic = make_list("--topic", "A topic to copy, or a pattern of topics with * and ?.");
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
      {"--keep-unverified-keys",
       "Keep the keys that precede the source's start, although a tombstone that no mirror has "
       "read may have deleted them.",
       ValueType::kFlag},
      {"--listed-groups",
       "Copy the groups that the source lists, although it may hide others from its user.",
       ValueType::kFlag},
      {"--skip-groups", "Copy no committed offsets.", ValueType::kFlag},
      {"--skip-settings", "Copy no topic settings.", ValueType::kFlag},
      make_list("--config", "A topic setting that replaces the source's.", ValueType::kKeyValue),
      {"--replicas", "The replicas of each partition of a new topic.", ValueType::kPositive},
      {.name = "--compression",
       .description = "The codec of the copied batches: none, gzip, snappy, lz4 or zstd. Default: "
                      "the topic's compression.type; if the producers choose, gzip or zstd under "
                      "retention.bytes, and otherwise none.",
       .placeholder = "CODEC"},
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
  options.accepts_hidden_groups = arguments.is_enabled("--listed-groups");
  if (options.accepts_hidden_groups && (!options.groups.empty() || !options.should_copy_groups))
    return make_error(ErrorCode::kInvalidArgument,
                      "--listed-groups contradicts --group and --skip-groups");
  options.accepts_unverified_keys = arguments.is_enabled("--keep-unverified-keys");
  options.thread_count = arguments.get_integer("--threads");
  options.source_properties = TRY(parse_source_properties(arguments));
  if (arguments.has_value("--compression"))
    options.compression = TRY(parse_compression(arguments.get_text("--compression")));
  if (arguments.has_value("--replicas"))
    options.replica_count = arguments.get_integer("--replicas");
  for (const std::string& topic : arguments.get_texts("--topic")) {
    if (topic.find_first_of("*?") != std::string::npos) {
      options.topic_patterns.push_back(topic);
      continue;
    }
    TRY(control::validate_topic_name(topic));
    options.topics.insert(topic);
  }
  TRY(check_repeated_keys(arguments, "--config"));
  for (const auto& [name, value] : arguments.get_key_values("--config"))
    options.setting_overrides[name] = TRY(control::normalize_setting(name, value));
  if (options.should_renumber && control::has_cleanup_policy(options.setting_overrides, "compact"))
    return make_error(ErrorCode::kInvalidArgument, "--renumber contradicts cleanup.policy=compact");
  return options;
}

}  // namespace vrlog::cli
