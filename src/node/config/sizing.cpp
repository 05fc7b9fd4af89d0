#include "node/config/sizing.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <filesystem>

#include "io/linux/process_limits.h"
#include "node/config/settings.h"
#include "node/config/values.h"

namespace vrlog::node {
namespace {

// The other half of the cores runs the frontends and writes the segments.
constexpr std::size_t kCoresPerShard = 2;
// One shard keeps up with the frontends of a smaller node, and a second WAL would only cost CPU
// time. See journal/design/busy-nodes.md.
constexpr std::size_t kMinShardedCoreCount = 6;
constexpr std::size_t kMaxChosenShardCount = 16;
// Four times a shard's buffers and caches.
constexpr std::uint64_t kMemoryPerShard = std::uint64_t{2} << 30U;
// The WALs and reserve files take at most this fraction of a disk.
constexpr std::uint64_t kDiskSizePerFixedByte = 25;
constexpr std::uint64_t kDescriptorsPerStore = 1024;
// The smallest cluster that tolerates a failure.
constexpr std::size_t kSharingNodeCount = 3;
// A larger WAL gains little, and lengthens the boot after a crash.
constexpr std::uint64_t kMaxChosenWalSize = std::uint64_t{512} << 20U;
// A boot holds the entries of all WALs in memory.
constexpr std::uint64_t kMemoryPerWalByte = 24;

// A node whose peers run on the same machine counts only cores that were set aside for it.
bool should_stay_small(const NodeConfig& config, const MachineResources& resources) {
  return config.profile == Profile::kSmall ||
         (is_loopback_host(config.options.peer_advertised_address.host) &&
          resources.core_count * kSharingNodeCount > resources.machine_core_count);
}

// The directory may not exist yet.
std::uint64_t measure_disk_size(std::filesystem::path path, bool is_new_node) {
  std::error_code error;
  while (path.has_relative_path() && !std::filesystem::exists(path, error))
    path = path.parent_path();
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  // The boot reports a failed disk, which must not limit the others.
  if (error) return UINT64_MAX;
  return is_new_node ? space.available : space.capacity;
}

}  // namespace

MachineResources measure_resources(const NodeOptions& options, bool is_new_node) {
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  rlimit file_size{};
  ::getrlimit(RLIMIT_FSIZE, &file_size);
  MachineResources resources{
      .core_count = io::count_usable_cores(),
      .machine_core_count = static_cast<std::size_t>(::sysconf(_SC_NPROCESSORS_ONLN)),
      .memory_size = io::measure_usable_memory(),
      .disk_size = UINT64_MAX,
      .descriptor_limit = descriptors.rlim_max,
      .file_size_limit = file_size.rlim_max};
  for (const std::string& path : options.list_data_directories()) {
    if (std::ranges::count(options.hung_directories, path) > 0) continue;
    resources.disk_size = std::min(resources.disk_size, measure_disk_size(path, is_new_node));
  }
  return resources;
}

std::uint32_t choose_shard_count(const NodeConfig& config, const MachineResources& resources) {
  const NodeOptions& options = config.options;
  if (should_stay_small(config, resources) || resources.core_count < kMinShardedCoreCount) return 1;
  const std::uint64_t fixed_size = options.storage.wal_size + options.storage.reserve_file_size;
  const std::uint64_t count = std::min<std::uint64_t>(
      {resources.core_count / kCoresPerShard, resources.memory_size / kMemoryPerShard,
       resources.disk_size / kDiskSizePerFixedByte / fixed_size,
       resources.descriptor_limit / kDescriptorsPerStore / options.list_data_directories().size()});
  return static_cast<std::uint32_t>(std::clamp<std::uint64_t>(count, 1, kMaxChosenShardCount));
}

std::uint64_t choose_wal_size(const NodeConfig& config, const MachineResources& resources) {
  const std::uint64_t default_size = config.options.storage.wal_size;
  if (should_stay_small(config, resources)) return default_size;
  const std::uint64_t wal_count =
      config.shard_count * config.options.list_data_directories().size();
  const std::uint64_t size =
      std::min({kMaxChosenWalSize, resources.memory_size / kMemoryPerWalByte / wal_count,
                resources.disk_size / (2 * kDiskSizePerFixedByte) / config.shard_count,
                resources.file_size_limit});
  return std::max(std::bit_floor(size), default_size);
}

void fit_memory(NodeConfig& config, std::uint64_t memory_size) {
  NodeOptions& options = config.options;
  // The input budget applies twice: to incomplete requests, and to uncommitted appends.
  const auto get_loop_size = [&] {
    return (2 * options.kafka.input_budget) + options.kafka.output_budget;
  };
  const auto get_shard_size = [&] {
    return get_loop_size() + options.entry_cache_size + options.segments.write_buffer_size +
           options.segments.tail_cache_size;
  };
  const auto get_initial_size = [&] {
    return (config.shard_count * get_shard_size()) + (options.frontend_count * get_loop_size());
  };
  // The rest is for the replicas' state, the connections and the page cache.
  const std::uint64_t budget = memory_size / 4 * 3;
  if (const std::uint64_t size = get_initial_size(); size > budget) {
    const double fraction = static_cast<double>(budget) / static_cast<double>(size);
    const NodeOptions small = make_default_config(Profile::kSmall).options;
    const auto lower_setting = [&](const char* name, std::uint64_t& value, std::uint64_t minimum) {
      const auto size_in_mib =
          static_cast<std::uint64_t>(static_cast<double>(value >> 20U) * fraction);
      if (!config.origins.contains(name)) value = std::max(size_in_mib << 20U, minimum);
    };
    lower_setting("input_buffer_size", options.kafka.input_budget, small.kafka.input_budget);
    lower_setting("output_buffer_size", options.kafka.output_budget, small.kafka.output_budget);
    lower_setting("entry_cache_size", options.entry_cache_size, small.entry_cache_size);
    lower_setting("write_buffer_size", options.segments.write_buffer_size,
                  small.segments.write_buffer_size);
    lower_setting("tail_cache_size", options.segments.tail_cache_size,
                  small.segments.tail_cache_size);
  }
  const std::uint64_t spare_size = budget - std::min(budget, get_initial_size());
  options.max_loop_count =
      config.shard_count + options.frontend_count + (spare_size / get_loop_size());
}

}  // namespace vrlog::node
