#include "cli/commands.h"
#include "cli/kafka/client.h"
#include "cli/output.h"
#include "kafka/protocol/offsets.h"

namespace vrlog::cli {
namespace {

Result<std::int64_t> delete_records(KafkaClient& client, const std::string& topic,
                                    const protocol::DeleteRecordsPartition& partition) {
  const protocol::DeleteRecordsRequest request{.topics = {{topic, {partition}}}};
  const auto response =
      TRY(client.call_broker(TRY(client.find_leader(topic, partition.index)), request));
  const auto& result = response.topics.at(0).partitions.at(0);
  if (result.error == protocol::kUnsupportedVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "topic {:?} is below format version 2; run `vrlog upgrade finalize` first",
                      topic);
  }
  TRY(check_kafka_error(result.error, fmt::format("topic {:?} partition {}", topic, result.index)));
  return result.low_watermark;
}

Result<> run_delete_records(const Arguments& arguments) {
  KafkaClient client = TRY(KafkaClient::create_client(arguments));
  const std::string topic = arguments.get_text("TOPIC");
  const std::int64_t index = arguments.get_integer("PARTITION");
  if (index >= TRY(client.get_partition_count(topic))) {
    return make_error(ErrorCode::kNotFound, "topic {:?} has no partition {}", topic, index);
  }
  const protocol::DeleteRecordsPartition partition{static_cast<std::int32_t>(index),
                                                   arguments.get_integer("--before")};
  std::int64_t start_offset = 0;
  TRY(client.run_with_retries([&]() -> Result<> {
    start_offset = TRY(delete_records(client, topic, partition));
    return {};
  }));
  print_result(arguments, {{"start_offset", start_offset}}, [&](const Json&) {
    fmt::print("Partition {} starts at offset {}.\n", index, start_offset);
  });
  return {};
}

}  // namespace

Command make_delete_records_command() {
  const std::vector<Option> options{
      make_positional("TOPIC", "The topic."),
      make_positional("PARTITION", "The partition's index.", ValueType::kInteger),
      {.name = "--before",
       .description = "The first offset to keep.",
       .type = ValueType::kInteger,
       .is_required = true},
      make_json_option()};
  return {"delete-records",
          "Delete the oldest records of a partition. `undelete-records` undoes it for a while.",
          join_options(options, make_kafka_options()), run_delete_records};
}

}  // namespace vrlog::cli
