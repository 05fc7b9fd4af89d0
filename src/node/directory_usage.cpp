#include "node/directory_usage.h"

#include "node/replica_scan.h"

namespace vrlog::node {
namespace {

// By the path of each data directory that is in use.
using ReplicaSizes = std::map<std::string, std::map<GroupId, std::uint64_t>>;

void list_replica_sizes(Shard& shard, Function<void(ReplicaSizes)> on_done) {
  if (shard.get_replicas() == nullptr) return on_done({});
  const auto sizes = std::make_shared<ReplicaSizes>();
  shard.get_replicas()->for_each_set(
      [&](const replica::ReplicaSet& set) { sizes->try_emplace(set.get_volume().get_path()); });
  scan_replicas(
      shard,
      [sizes](const replica::HostedReplica& replica, const replica::ReplicaSet& set) {
        if (const vsr::RecordStore* records = replica.get_machine().get_record_store())
          (*sizes)[set.get_volume().get_path()][replica.get_group()] = records->get_stored_size();
      },
      [sizes, on_done = std::move(on_done)](bool /*is_complete*/) mutable {
        on_done(std::move(*sizes));
      });
}

void measure_space(io::Disk& disk, kafka::DirectoryUsage& directory) {
  if (directory.has_failed) return;
  const Result<io::DiskSpace> space = disk.get_space(directory.path);
  directory.has_failed = !space;
  if (!space) return;
  directory.total_bytes = space->total_bytes;
  directory.available_bytes = space->available_bytes;
}

}  // namespace

void collect_directory_usage(const ShardSet& shards, const NodeOptions& options,
                             io::DiskQueue& queue,
                             Function<void(std::vector<kafka::DirectoryUsage>)> on_done) {
  auto measure_directories = [&options, &queue, on_done = std::move(on_done)](
                                 std::vector<ReplicaSizes> shard_sizes) mutable {
    std::vector<kafka::DirectoryUsage> directories;
    for (const std::string& path : options.list_data_directories()) {
      directories.push_back({.path = path, .has_failed = !shard_sizes.front().contains(path)});
      for (ReplicaSizes& sizes : shard_sizes) directories.back().replica_sizes.merge(sizes[path]);
    }
    queue.submit_job(
        [directories = std::move(directories)](io::Disk& disk) mutable {
          for (kafka::DirectoryUsage& directory : directories) measure_space(disk, directory);
          return std::move(directories);
        },
        std::move(on_done));
  };
  shards.collect_from_all<ReplicaSizes>(&list_replica_sizes, std::move(measure_directories));
}

}  // namespace vrlog::node
