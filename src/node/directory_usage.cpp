#include "node/directory_usage.h"

namespace vrlog::node {
namespace {

// By the path of each data directory that is in use.
using ReplicaSizes = std::map<std::string, std::map<GroupId, std::uint64_t>>;

ReplicaSizes list_replica_sizes(Shard& shard) {
  ReplicaSizes sizes;
  if (shard.get_replicas() == nullptr) return sizes;
  shard.get_replicas()->for_each_set([&](const replica::ReplicaSet& set) {
    auto& volume_sizes = sizes[set.get_volume().get_path()];
    set.for_each_replica([&](const replica::HostedReplica& replica) {
      if (const vsr::RecordStore* records = replica.get_machine().get_record_store())
        volume_sizes[replica.get_group()] = records->get_stored_size();
    });
  });
  return sizes;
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
  shards.query_all(list_replica_sizes, [&options, &queue, on_done = std::move(on_done)](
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
  });
}

}  // namespace vrlog::node
