#include "cli/mirror/source_probes.h"

#include "cli/mirror/source_properties.h"
#include "kafka/protocol/fetch.h"
#include "kafka/protocol/metadata.h"
#include "partition/record_batch.h"

namespace vrlog::cli {
namespace {

template <typename Request>
Result<typename Request::Response> call_source(const io::Address& broker,
                                               const Properties& source_properties,
                                               const Request& request, Duration timeout) {
  const KafkaCredentials credentials = TRY(convert_to_credentials(source_properties));
  return TRY(KafkaConnection::open_connection(broker, credentials, timeout)).send_request(request);
}

}  // namespace

Result<std::string> request_topic_id(const io::Address& broker, const Properties& source_properties,
                                     const std::string& topic, Duration timeout) {
  protocol::MetadataRequest request;
  request.topics.emplace().push_back({.name = topic});
  const auto response = TRY(call_source(broker, source_properties, request, timeout));
  for (const protocol::MetadataTopic& entry : response.topics) {
    TRY(check_kafka_error(entry.error, "Metadata"));
    if (entry.topic_id != protocol::Uuid{})
      return fmt::format("{:016x}{:016x}", entry.topic_id.high, entry.topic_id.low);
  }
  return make_error(ErrorCode::kUnsupportedVersion, "{} reports no topic ID", broker);
}

Result<partition::Compression> request_batch_codec(const io::Address& leader,
                                                   const Properties& source_properties,
                                                   const PartitionId& id, std::int64_t offset,
                                                   Duration timeout) {
  const protocol::FetchRequest request{
      .max_wait_ms = static_cast<std::int32_t>(timeout / 2ms),
      .max_bytes = 1,
      .topics = {{.name = id.topic, .partitions = {{.index = id.index, .fetch_offset = offset}}}}};
  const auto response = TRY(call_source(leader, source_properties, request, timeout));
  for (const auto& topic : response.topics) {
    for (const protocol::FetchPartitionResponse& result : topic.partitions) {
      if (result.records.size() >= storage::kBatchHeaderSize)
        return partition::get_compression(partition::BatchView(result.records));
    }
  }
  return make_error(ErrorCode::kUnavailable, "{} returned no batch at offset={}",
                    id.describe_partition(), offset);
}

}  // namespace vrlog::cli
