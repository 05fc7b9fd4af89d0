#include "node/directory_usage.h"

namespace vrlog::node {
namespace {

using ReplicaSizes = std::map<GroupId, std::uint64_t>;

ReplicaSizes list_replica_sizes(Shard& shard) {
  ReplicaSizes sizes;
  if (shard.get_replicas() == nullptr) return sizes;
  shard.get_replicas()->for_each_replica([&](const HostedReplica& replica) {
    if (const vsr::RecordStore* records = replica.get_machine().get_record_store())
      sizes[replica.get_group()] = records->get_stored_size();
  });
  return sizes;
}

void measure_space(io::Disk& disk, kafka::DirectoryUsage& directory) {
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
    std::vector<kafka::DirectoryUsage> directories{{.path = options.data_directory}};
    for (ReplicaSizes& sizes : shard_sizes) directories.front().replica_sizes.merge(sizes);
    queue.submit_job(
        [directories = std::move(directories)](io::Disk& disk) mutable {
          for (kafka::DirectoryUsage& directory : directories) measure_space(disk, directory);
          return std::move(directories);
        },
        std::move(on_done));
  });
}

}  // namespace vrlog::node
