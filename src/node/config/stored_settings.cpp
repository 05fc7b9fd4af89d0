#include "node/config/stored_settings.h"

#include "control/agent.h"
#include "control/stored_types.h"
#include "node/process/preflight.h"
#include "storage/data_directory.h"
#include "storage/files.h"

namespace vrlog::node {
namespace {

template <typename Value>
Result<> apply_stored_value(const NodeConfig& config, const std::string& name, Value stored_value,
                            Value& value) {
  if (const auto origin = config.origins.find(name);
      origin != config.origins.end() && value != stored_value) {
    return make_error(
        ErrorCode::kRefused,
        "{0}: {1}={2} cannot be applied, because data_directory={3} was formatted with {1}={4}; "
        "remove the setting, or empty the directory to refill the node from its peers",
        origin->second, name, value, config.options.data_directory, stored_value);
  }
  value = stored_value;
  return {};
}

}  // namespace

Result<> apply_directory_settings(NodeConfig& config) {
  const storage::DirectoryOptions options = make_inspection_options(config.options);
  const auto record =
      storage::read_node_record(io::get_linux_disk(), options).value_or(std::nullopt);
  if (!record) return {};
  TRY(apply_stored_value(config, "shard_count", record->shard_count, config.shard_count));
  const auto wal_size = storage::find_wal_size(io::get_linux_disk(), options, *record);
  if (!wal_size) return {};
  return apply_stored_value(config, "wal_size", *wal_size, config.options.storage.wal_size);
}

control::ClusterMetadata read_stored_metadata(const NodeOptions& options) {
  const std::string path = fmt::format("{}/{}{}", options.data_directory,
                                       control::kMetadataFileName, storage::kNodeFileSuffix);
  const auto node_file =
      storage::read_frame_file(io::get_linux_disk(), path, options.format_versions)
          .and_then(format::decode_frame<storage::NodeFile>);
  if (!node_file) return {};
  const auto file =
      control::parse_node_file<control::MetadataFile>(node_file->content, options.format_versions);
  control::ClusterMetadata metadata;
  if (!file || !metadata.apply_delta(file->snapshot)) return {};
  return metadata;
}

Result<> check_cluster_settings(const NodeConfig& config) {
  const std::uint32_t partition_count = config.options.control.consumer_group_partition_count;
  if (partition_count == 0) return {};
  const control::ClusterMetadata metadata = read_stored_metadata(config.options);
  const control::Topic* topic = metadata.find_topic(kConsumerGroupTopic);
  if (topic == nullptr || topic->partitions.size() == partition_count) return {};
  return make_error(ErrorCode::kRefused,
                    "{}: consumer_group_partition_count={} cannot be applied, because the cluster "
                    "already has {}; remove the setting",
                    config.origins.at("consumer_group_partition_count"), partition_count,
                    topic->partitions.size());
}

}  // namespace vrlog::node
