#include "bench/command/arguments.h"

#include <absl/strings/str_split.h>
#include <CLI/CLI.hpp>

#include "node/config/values.h"

namespace vrlog::bench {
namespace {

constexpr int kUsageExitStatus = 2;
constexpr std::uint32_t kMaxCount = 1'000'000;
constexpr std::uint32_t kMaxThreadCount = 256;
constexpr std::uint64_t kMaxRequestSize = 64 << 20;

using TextPair = std::pair<std::string, std::string>;

// Splits "a:b,c" into (a, b) and (c, "").
std::vector<TextPair> split_pairs(const std::string& text, char separator) {
  std::vector<TextPair> pairs;
  for (const auto item : absl::StrSplit(text, ',')) {
    pairs.push_back(absl::StrSplit(item, absl::MaxSplits(separator, 1)));
  }
  return pairs;
}

Result<std::vector<RatePhase>> parse_schedule(const std::string& text) {
  std::vector<RatePhase> phases;
  double record_count = 0;
  for (const auto& [duration_text, rate_text] : split_pairs(text, ':')) {
    const Duration duration = TRY(node::parse_duration(duration_text));
    const double rate = TRY(node::parse_integer(rate_text, 0, 1'000'000'000));
    phases.push_back({duration, rate});
    record_count += rate * (duration / 1.0s);
  }
  if (record_count > 0) return phases;
  return make_error(ErrorCode::kInvalidArgument, "no record would be sent");
}

Result<std::vector<WeightedSize>> parse_sizes(const std::string& text) {
  std::vector<WeightedSize> sizes;
  for (const auto& [size_text, weight_text] : split_pairs(text, ':')) {
    const std::uint64_t size = TRY(node::parse_size(size_text));
    if (size < kMinRecordSize || size > kMaxRequestSize) {
      return make_error(ErrorCode::kInvalidArgument, "size={} is outside [{}, {}]", size,
                        kMinRecordSize, kMaxRequestSize);
    }
    const std::uint64_t weight =
        TRY(node::parse_integer(weight_text.empty() ? "1" : weight_text, 1, kMaxCount));
    sizes.push_back({size, weight});
  }
  return sizes;
}

Result<PayloadKind> parse_payload(const std::string& text) {
  if (list_payload_kinds().contains(text)) return list_payload_kinds().at(text);
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not random, json or binary", text);
}

Result<PartitionFilter> parse_partitions(const std::string& text) {
  std::set<std::uint32_t> partitions;
  for (const auto& [first_text, last_text] : split_pairs(text, '-')) {
    const std::uint64_t first = TRY(node::parse_integer(first_text, 0, kMaxCount));
    const std::uint64_t last =
        TRY(node::parse_integer(last_text.empty() ? first_text : last_text, first, kMaxCount));
    for (std::uint64_t partition = first; partition <= last; ++partition)
      partitions.insert(partition);
  }
  return PartitionFilter{partitions};
}

Result<Duration> parse_interval_multiple(const std::string& text) {
  const Duration duration = TRY(node::parse_duration(text));
  if (duration % kSampleInterval == 0s) return duration;
  return make_error(ErrorCode::kInvalidArgument, "{:?} is not a multiple of {} ms", text,
                    kSampleInterval.count());
}

Result<std::string> read_first_line(const std::string& path) {
  std::string line;
  if (std::getline(std::ifstream(path), line)) return line.substr(0, line.find('\r'));
  return make_error(ErrorCode::kIo, "cannot read a line from {:?}", path);
}

// Adds options to one group of a subcommand's help.
struct OptionGroup {
  CLI::App& command;
  std::string name;

  CLI::Option* add_text(const std::string& flag, auto& target, const std::string& help) const {
    return command.add_option(flag, target, help)->group(name)->capture_default_str();
  }

  CLI::Option* add_flag(const std::string& flag, bool& target, const std::string& help) const {
    return command.add_flag(flag, target, help)->group(name);
  }

  CLI::Option* add_parsed(const std::string& flag, auto& target, auto parse_value,
                          const std::string& type_name, const std::string& help) const {
    const auto assign_value = [flag, &target, parse_value](const std::string& text) {
      auto value = parse_value(text);
      if (!value) throw CLI::ValidationError(flag, value.error().message);
      target = *std::move(value);
    };
    return command.add_option_function<std::string>(flag, assign_value, help)
        ->group(name)
        ->type_name(type_name);
  }

  CLI::Option* add_count(const std::string& flag, std::uint32_t& target, std::uint32_t min,
                         std::uint32_t max, const std::string& help) const {
    const auto parse_count = [=](const std::string& text) {
      return node::parse_integer(text, min, max);
    };
    return add_parsed(flag, target, parse_count, "N", help)->default_str(std::to_string(target));
  }

  void add_duration(const std::string& flag, Duration& target, const std::string& help) const {
    add_parsed(flag, target, node::parse_duration, "TIME", help)
        ->default_str(node::format_duration(target));
  }

  void add_interval(const std::string& flag, Duration& target, const std::string& help) const {
    add_parsed(flag, target, parse_interval_multiple, "TIME", help)
        ->default_str(node::format_duration(target));
  }
};

void add_client_options(CLI::App& command, Arguments& arguments,
                        const std::vector<NamedDriver>& drivers) {
  const OptionGroup group{command, "Connection"};
  ClientOptions& client = arguments.run.client;
  group
      .add_parsed("--bootstrap", client.bootstrap, node::parse_addresses, "HOST:PORT,...",
                  "Brokers to ask for metadata")
      ->required();
  group.add_text("--topic", client.topic, "An existing topic that only vrlog-bench writes to")
      ->required();
  std::vector<std::string> names(drivers.size());
  std::ranges::transform(drivers, names.begin(), &NamedDriver::name);
  group.add_text("--driver", arguments.driver.name, "The client")->check(CLI::IsMember(names));
  if (arguments.driver.name == "rdkafka") {
    group.add_text("-X,--property", client.properties,
                   "A librdkafka setting, as KEY=VALUE; KEY= restores its default");
  } else {
    group.add_duration("--request-timeout", client.request_timeout,
                       "Reconnect and retry after this long without a response");
    group.add_duration("--former-leader-timeout", client.former_leader_timeout,
                       "The request timeout once metadata names another leader");
    group.add_duration("--retry-backoff", client.retry_backoff,
                       "The delay of a retry, unless a new leader is known");
    group.add_duration("--metadata-max-age", client.metadata_max_age,
                       "The interval of metadata requests while no request fails");
  }
  group.add_duration("--startup-timeout", arguments.run.startup_timeout,
                     "The limit for finding the topic and connecting");
  group.add_duration(
      "--drain-timeout", arguments.run.drain_timeout,
      "The limit for the last acknowledgements, and for a consumer without progress");
  auto* ca_file = group.add_text("--tls-ca-file", client.tls_ca_file, "Use TLS and trust this CA");
  auto* certificate = group.add_text("--tls-certificate-file", client.tls_certificate_file,
                                     "The client's certificate");
  auto* key = group.add_text("--tls-key-file", client.tls_key_file, "The client's private key");
  certificate->needs(ca_file)->needs(key->needs(certificate));
  group.add_text("--user", client.sasl_username, "Authenticate as this user with SASL");
  group
      .add_parsed("--password-file", client.sasl_password, read_first_line, "PATH",
                  "A file whose first line is the password")
      ->envname("VRLOG_PASSWORD_FILE");
  group.add_text("--sasl-mechanism", client.sasl_mechanism, "The SASL mechanism")
      ->check(CLI::IsMember({"PLAIN", "SCRAM-SHA-256", "SCRAM-SHA-512"}));
}

void add_load_options(CLI::App& command, RunOptions& run) {
  const OptionGroup group{command, "Load"};
  ProducerOptions& producers = run.producers;
  const auto parse_rate = [](const std::string& text) { return parse_schedule("1h:" + text); };
  auto* rate = group.add_parsed("--rate", producers.schedule, parse_rate, "N",
                                "Records per second in an open loop (default: a closed loop)");
  group
      .add_parsed("--schedule", producers.schedule, parse_schedule, "TIME:RATE,...",
                  "An open loop with repeating phases, such as 9s:7500,1s:150000")
      ->excludes(rate);
  group.add_flag("--uniform-arrivals", producers.has_uniform_arrivals,
                 "Space appends evenly instead of as a Poisson process");
  const auto parse_time = [](const std::string& text) {
    return node::parse_integer(text, 0, Duration::max() / 2ms);
  };
  group.add_parsed("--start-ms", run.start_ms, parse_time, "UNIX_MS",
                   "Connect at once, but start the load no earlier than this time");
  group.add_interval("--warmup", run.warmup, "Load that is checked but not measured");
  group.add_interval("--duration", run.duration,
                     "Load after the warm-up; 0s means until SIGINT or SIGTERM");
  group.add_count("--producers", producers.count, 0, kMaxCount,
                  "Idempotent producers, each with its own connection to each of its leaders");
  group.add_count("--partitions-per-producer", producers.partitions_per_producer, 0, kMaxCount,
                  "0 means all; 1 gives each producer one connection");
  group.add_count("--threads", producers.thread_count, 1, kMaxThreadCount, "Producer threads");
  group.add_count("--in-flight", producers.max_in_flight, 1, 5,
                  "Requests of a connection, and of a producer in a closed loop");
  group.add_count("--batch", producers.batch_record_count, 1, kMaxCount,
                  "Records that are scheduled and sent together");
  group.add_count("--max-batch", producers.max_batch_record_count, 1, kMaxCount,
                  "Merge a partition's backlog into requests of up to this many records");
  auto* sizes =
      group
          .add_parsed("--record-size", producers.record_sizes, parse_sizes, "SIZE[:WEIGHT],...",
                      "Value sizes from 20 bytes, such as 100:90,4KiB:10")
          ->default_str("100");
  group
      .add_parsed("--payload", producers.payload, parse_payload, "random|json|binary",
                  "What follows the 20 bytes that identify a record: random bytes or telemetry")
      ->default_str("random")
      ->excludes(sizes);
  auto* keys = group.add_count(
      "--keys", producers.key_count, 0, 10 * kMaxCount,
      "Distinct keys, which choose the partitions; 0 means no keys and even partitions");
  group
      .add_text("--zipf", producers.zipf_exponent,
                "The exponent of the key distribution; 0 is uniform")
      ->check(CLI::Range(0.0, 3.0))
      ->needs(keys);
}

void add_consumer_options(CLI::App& command, RunOptions& run) {
  const OptionGroup group{command, "Consumers"};
  ConsumerOptions& consumers = run.consumers;
  if (command.get_name() == "run") {
    group.add_count(
        "--consumers", consumers.tail_count, 0, kMaxCount,
        "Tailing consumers, each of all partitions; with 0, records are read after the load");
    group.add_count("--replay-consumers", consumers.replay_count, 0, kMaxCount,
                    "Consumers that read the existing records during the load");
    group.add_duration("--consumer-grace", run.consumer_grace,
                       "Keep tailing after the load, for generators that end later");
  }
  group.add_count("--consumer-threads", consumers.thread_count, 1, kMaxThreadCount,
                  "Threads that share the consumers, or the partitions of fewer consumers");
  group.add_parsed("--consume-partitions", consumers.partitions, parse_partitions, "LIST",
                   "Read and check only these partitions, such as 0-9,12");
  group.add_parsed("--replay-rate", consumers.replay_bytes_per_second, node::parse_size, "SIZE",
                   "The most that a replay consumer reads per second");
  group.add_flag("--allow-retention", consumers.is_retention_allowed,
                 "Accept that records are deleted before a consumer reads them");
}

void add_output_options(CLI::App& command, Arguments& arguments) {
  const OptionGroup group{command, "Output"};
  if (command.get_name() != "check") {
    group.add_text("--history", arguments.output_history_path,
                   "Write the history to this file instead of keeping it in memory");
    group.add_flag("--quiet", arguments.is_quiet, "Print no progress lines");
  }
  group.add_flag("!--no-verify", arguments.run.should_verify, "Do not check the history");
  group.add_flag("--json", arguments.is_json,
                 "Print the report as JSON, with partitions and a timeline");
  group.add_flag("--histograms", arguments.report.has_histograms,
                 "Add the buckets of each append latency to --json, so that reports can be merged");
  group.add_text("--plot", arguments.plot_path, "Draw latency over time into this SVG file");
  group.add_text(
      "--events", arguments.events_path,
      "A file of JSON lines with label, start_ms, end_ms and partitions; read at the end");
  group.add_parsed("--report-partitions", arguments.report.partitions, parse_partitions, "LIST",
                   "Report the measurements of only these partitions");
  group.add_interval("--timeline-interval", arguments.report.timeline_interval,
                     "The resolution of the timeline; 0s gives at most 1,000 points");
}

void validate_arguments(const Arguments& arguments) {
  const RunOptions& run = arguments.run;
  const std::string& driver = arguments.driver.name;
  const auto reject_if = [](bool is_invalid, const std::string& message) {
    if (is_invalid) throw CLI::ValidationError(message);
  };
  const std::uint64_t request_size =
      std::ranges::max(run.producers.record_sizes, {}, &WeightedSize::size).size *
      std::max(run.producers.batch_record_count, run.producers.max_batch_record_count);
  reject_if(
      request_size > kMaxRequestSize,
      fmt::format(
          "--record-size with --batch or --max-batch gives requests of {} bytes; the limit is {}",
          request_size, kMaxRequestSize));
  reject_if(driver != "kafka" &&
                (run.consumers.replay_bytes_per_second != 0 || run.consumers.is_retention_allowed),
            "--replay-rate and --allow-retention need --driver kafka");
  reject_if(driver == "nats" && (run.producers.key_count != 0 || !run.client.tls_ca_file.empty() ||
                                 !run.client.sasl_username.empty()),
            "--driver nats supports neither --keys, TLS nor SASL");
  reject_if(!run.client.sasl_username.empty() && run.client.sasl_password.empty(),
            "--user needs --password-file");
  for (const std::string& property : run.client.properties) {
    reject_if(property.find('=') == std::string::npos,
              fmt::format("--property {:?} is not KEY=VALUE", property));
  }
}

}  // namespace

std::variant<Arguments, int> parse_arguments(std::span<const char* const> command_line,
                                             const std::vector<NamedDriver>& drivers) {
  Arguments arguments{.driver = drivers.at(0)};
  CLI::App app("Load generator and history checker for brokers that speak the Kafka protocol.");
  app.footer(
      "Exit status: 0 if every append was acknowledged and the history has no violation, "
      "1 otherwise, 2 for a usage error.");
  app.require_subcommand(1);
  auto* run = app.add_subcommand("run", "Generate load, read it back, check it and report");
  auto* read = app.add_subcommand("read", "Read a whole topic once and check it");
  auto* check = app.add_subcommand("check", "Merge history files, check them and report");
  check->add_option("history", arguments.input_history_paths, "Files from --history")
      ->required()
      ->check(CLI::ExistingFile);
  for (CLI::App* command : {run, read}) {
    add_client_options(*command, arguments, drivers);
    if (command == run) add_load_options(*command, arguments.run);
    add_consumer_options(*command, arguments.run);
  }
  for (CLI::App* command : {run, read, check}) add_output_options(*command, arguments);
  try {
    app.parse(static_cast<int>(command_line.size()), command_line.data());
    validate_arguments(arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  arguments.driver = *std::ranges::find(drivers, arguments.driver.name, &NamedDriver::name);
  if (read->parsed()) {
    arguments.run.producers.count = 0;
    arguments.run.consumers.tail_count = 0;
    arguments.run.consumers.replay_count = 1;
  }
  return arguments;
}

}  // namespace vrlog::bench
