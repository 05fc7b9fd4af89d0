#include "node/config/stored_settings.h"

#include "control/agent/metadata_files.h"
#include "node/config/sizing.h"
#include "node/process/preflight.h"
#include "storage/data_directory.h"
#include "storage/files.h"
#include "storage/volume_set.h"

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
        origin->second, name, value, choose_data_directory(config.options), stored_value);
  }
  value = stored_value;
  return {};
}

std::optional<storage::NodeRecord> read_node_record(const NodeOptions& options,
                                                    const std::string& path) {
  return storage::read_node_record(io::get_linux_disk(), make_inspection_options(options, path))
      .value_or(std::nullopt);
}

// Returns whether the node is new.
Result<bool> apply_stored_values(NodeConfig& config) {
  const storage::DirectoryOptions options =
      make_inspection_options(config.options, choose_data_directory(config.options));
  const auto stored = storage::read_node_record(io::get_linux_disk(), options);
  // The boot reports any other error again. After this one, it could succeed with the defaults.
  if (!stored && stored.error().code == ErrorCode::kIo) return tl::make_unexpected(stored.error());
  const std::optional<storage::NodeRecord> record = stored.value_or(std::nullopt);
  if (!record) return true;
  if (!config.origins.contains("shard_count")) config.shard_count = get_final_shard_count(*record);
  const auto wal_size = storage::find_wal_size(io::get_linux_disk(), options, *record);
  if (wal_size)
    TRY(apply_stored_value(config, "wal_size", *wal_size, config.options.storage.wal_size));
  return false;
}

}  // namespace

std::string choose_data_directory(const NodeOptions& options) {
  const std::vector<std::string> paths = options.list_data_directories();
  for (const std::string& path : paths) {
    if (std::ranges::count(options.hung_directories, path) > 0) continue;
    if (paths.size() > 1 && read_node_record(options, path)) return path;
  }
  return paths.front();
}

Result<> apply_directory_settings(NodeConfig& config) {
  const bool is_new = TRY(apply_stored_values(config));
  const MachineResources resources = measure_resources(config.options, is_new);
  config.options.recommended_shard_count = choose_shard_count(config, resources);
  if (is_new && !config.origins.contains("shard_count"))
    config.shard_count = config.options.recommended_shard_count;
  if (is_new && !config.origins.contains("wal_size"))
    config.options.storage.wal_size = choose_wal_size(config, resources);
  fit_memory(config, resources.memory_size);
  return {};
}

control::ClusterMetadata read_stored_metadata(const NodeOptions& options) {
  const std::string directory = choose_data_directory(options);
  const auto read_content = [&](std::string_view name) {
    const std::string path = fmt::format("{}/{}{}", directory, name, storage::kNodeFileSuffix);
    const auto file = storage::read_frame_file(io::get_linux_disk(), path, options.format_versions)
                          .and_then(format::decode_frame<storage::NodeFile>);
    return file ? file->content : Buffer();
  };
  std::array<Buffer, 2> base_files;
  std::ranges::transform(control::kMetadataBaseFileNames, base_files.begin(), read_content);
  auto stored = control::decode_metadata_files(read_content(control::kMetadataFileName), base_files,
                                               options.format_versions);
  return stored ? std::move(stored->metadata) : control::ClusterMetadata{};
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
