#include <fmt/compile.h>

#include "cli/commands.h"
#include "cli/kafka/client.h"
#include "cli/output.h"
#include "kafka/committed_filter.h"
#include "kafka/protocol/fetch.h"
#include "partition/record_batch.h"

namespace vrlog::cli {
namespace {

// The time that one round of fetches from all leaders waits if the previous round was empty.
constexpr std::int32_t kIdleRoundMs = 100;

// The JSON library takes several times as long, so it gets only text beyond printable ASCII.
void append_json_text(std::string& output, std::optional<std::string_view> text) {
  output += text ? "\"" : "null";
  if (!text) return;
  for (std::string_view rest = *text; !rest.empty(); rest.remove_prefix(1)) {
    const auto* const special = std::ranges::find_if(rest, [](char character) {
      return character < ' ' || character > '~' || character == '"' || character == '\\';
    });
    output += std::string_view(rest.begin(), special);
    rest = {special, rest.end()};
    if (rest.empty()) break;
    if (rest.front() != '"' && rest.front() != '\\') {
      output.append(Json(rest).dump(-1, ' ', false, Json::error_handler_t::replace), 1);
      return;
    }
    output += '\\';
    output += rest.front();
  }
  output += '"';
}

void append_json_record(std::string& output, std::int32_t partition,
                        const partition::Record& record) {
  output += R"({"headers":[)";
  for (const auto& header : record.headers) {
    output += output.ends_with('[') ? R"({"key":)" : R"(,{"key":)";
    append_json_text(output, header.key);
    output += R"(,"value":)";
    append_json_text(output, header.value);
    output += '}';
  }
  output += R"(],"key":)";
  append_json_text(output, record.key);
  fmt::memory_buffer numbers;
  fmt::format_to(fmt::appender(numbers),
                 FMT_COMPILE(R"(,"offset":{},"partition":{},"timestamp":{},"value":)"),
                 record.offset.value, partition, record.timestamp);
  output.append(numbers.data(), numbers.size());
  append_json_text(output, record.value);
  output += '}';
}

class LineConsumer {
 public:
  LineConsumer(KafkaClient client, const Arguments& arguments)
      : client_(std::move(client)), arguments_(arguments) {}

  Result<> copy_to_standard_output() {
    client_.hide_open_transactions();
    TRY(client_.get_partition_count(topic_));
    TRY(client_.run_with_retries([&] { return check_topic(); }));
    offsets_ = start_offsets_ = TRY(client_.resolve_position(topic_, arguments_, position_));
    PartitionOffsets end_offsets;
    if (!arguments_.is_enabled("--follow")) {
      end_offsets = TRY(client_.resolve_position(topic_, arguments_, "latest"));
      if (std::ranges::all_of(offsets_, [&](const auto& entry) {
            return entry.second > end_offsets.at(entry.first);
          })) {
        return make_error(ErrorCode::kInvalidArgument,
                          "--from={} is beyond the end of each selected partition", position_);
      }
    }
    if (arguments_.has_value("--count")) remaining_count_ = arguments_.get_integer("--count");
    while (remaining_count_ > 0) {
      std::erase_if(offsets_, [&](const auto& entry) {
        return end_offsets.contains(entry.first) && entry.second >= end_offsets.at(entry.first);
      });
      if (offsets_.empty()) break;
      const std::int64_t initial_count = remaining_count_;
      TRY(client_.run_with_retries([&] { return fetch_from_leaders(); }));
      is_idle_ = remaining_count_ == initial_count;
      if (arguments_.is_enabled("--follow") && !arguments_.has_value("--partition")) {
        for (std::int32_t index = offsets_.size(); index < partition_count_; ++index)
          offsets_[index] = start_offsets_[index] = 0;
      }
    }
    return {};
  }

 private:
  // A Fetch names its topic, so only the ID that the same broker reports afterwards shows whose
  // records it has returned.
  Result<> check_topic(const std::optional<io::Address>& broker = std::nullopt) {
    const protocol::MetadataRequest request{.topics = {{{.name = topic_}}}};
    const protocol::MetadataTopic topic =
        TRY(broker ? client_.call_broker(*broker, request) : client_.call_any_broker(request))
            .topics.at(0);
    TRY(check_kafka_error(topic.error, fmt::format("topic {:?}", topic_)));
    if (topic_id_.value_or(topic.topic_id) != topic.topic_id)
      return make_error(ErrorCode::kFailedPrecondition, "topic {:?} was deleted and created again",
                        topic_);
    topic_id_ = topic.topic_id;
    partition_count_ = std::max<std::int32_t>(partition_count_, topic.partitions.size());
    return {};
  }

  Result<> fetch_from_leaders() {
    if (TRY(client_.get_partition_count(topic_)) <= offsets_.rbegin()->first)
      return make_error(ErrorCode::kUnavailable, "topic {:?} lacks its new partitions", topic_);
    std::map<io::Address, std::vector<protocol::FetchPartition>> partitions_by_leader;
    for (const auto& [partition, offset] : offsets_) {
      partitions_by_leader[TRY(client_.find_leader(topic_, partition))].push_back(
          {.index = partition, .fetch_offset = offset});
    }
    for (const auto& [leader, partitions] : partitions_by_leader) {
      protocol::FetchRequest request{.isolation_level = client_.get_isolation_level(),
                                     .topics = {{.name = topic_, .partitions = partitions}}};
      if (is_idle_) request.max_wait_ms = 1 + (kIdleRoundMs / partitions_by_leader.size());
      const auto response = TRY(client_.call_broker(leader, request));
      TRY(check_kafka_error(response.error, "fetch"));
      TRY(check_topic(leader));
      for (const auto& topic : response.topics) {
        for (const auto& partition : topic.partitions) TRY(print_records(partition));
      }
    }
    return {};
  }

  // Retention can delete the earliest record before the first Fetch. Returns false if skipping
  // records would leave a gap in the output, or omit a position that the user named.
  Result<bool> advance_to_earliest(std::int32_t partition) {
    std::int64_t& offset = offsets_.at(partition);
    if (position_ != "earliest" || offset != start_offsets_.at(partition)) return false;
    const PartitionOffsets earliest = TRY(client_.resolve_position(topic_, arguments_, position_));
    if (!earliest.contains(partition) || earliest.at(partition) <= offset) return false;
    offset = start_offsets_[partition] = earliest.at(partition);
    return true;
  }

  Result<> print_records(const protocol::FetchPartitionResponse& response) {
    std::int64_t& offset = offsets_.at(response.index);
    if (response.error == protocol::kOffsetOutOfRange && TRY(advance_to_earliest(response.index))) {
      return {};
    }
    TRY(check_kafka_error(response.error, fmt::format("topic {:?} partition {} offset {}", topic_,
                                                      response.index, offset)));
    std::string output;
    const auto print_record = [&](const partition::Record& record) {
      if (record.offset.value < offset || remaining_count_ == 0) return;
      if (is_json_) {
        append_json_record(output, response.index, record);
      } else {
        if (!key_separator_.empty()) output.append(record.key.value_or("")).append(key_separator_);
        output += record.value.value_or("");
      }
      output += '\n';
      --remaining_count_;
    };
    kafka::CommittedFilter filter(response.aborted_transactions);
    for (Bytes rest = response.records; const auto batch = storage::take_batch(rest);) {
      if (filter.admit_batch(*batch))
        TRY(partition::for_each_record(batch->get_bytes(), print_record));
      offset = batch->get_end_offset().value;
    }
    if (std::fwrite(output.data(), 1, output.size(), stdout) != output.size()) {
      if (errno != EPIPE) {
        return make_error(ErrorCode::kIo, "standard output: {}", std::strerror(errno));
      }
      remaining_count_ = 0;
    }
    return {};
  }

  KafkaClient client_;
  const Arguments& arguments_;
  std::string topic_ = arguments_.get_text("TOPIC");
  std::string position_ = arguments_.get_text("--from");
  std::string key_separator_ = arguments_.get_text("--key-separator");
  bool is_json_ = arguments_.is_enabled("--json");
  std::optional<protocol::Uuid> topic_id_;
  std::int32_t partition_count_ = 0;
  PartitionOffsets start_offsets_;
  PartitionOffsets offsets_;
  std::int64_t remaining_count_ = INT64_MAX;
  bool is_idle_ = false;
};

Result<> run_consume(const Arguments& arguments) {
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  LineConsumer consumer(TRY(KafkaClient::create_client(arguments)), arguments);
  return consumer.copy_to_standard_output();
}

}  // namespace

Command make_consume_command() {
  return {
      "consume", "Print each committed record of a topic as a line, up to the topic's current end.",
      join_options({make_positional("TOPIC", "The topic."),
                    {"--partition", "Read this partition only.", ValueType::kInteger},
                    {.name = "--from",
                     .description = "earliest, latest, an offset, an age such as 2h, or a "
                                    "timestamp such as 2026-03-01T12:00:00Z.",
                     .placeholder = "POSITION",
                     .default_value = "earliest"},
                    {"--follow", "Wait for new records instead of exiting.", ValueType::kFlag},
                    {"--count", "Exit after this many records.", ValueType::kInteger},
                    {"--key-separator", "Print the key and this separator before each value."},
                    {"--json", "Print each record as a JSON object. Invalid UTF-8 becomes U+FFFD.",
                     ValueType::kFlag}},
                   make_kafka_options()),
      run_consume};
}

}  // namespace vrlog::cli
