#include "storage/report.h"

#include "format/json.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {
namespace {

using format::dump_json;
using nlohmann::json;

json dump_content(const VersionedContent& content) {
  return {{"format_version", content.version.value}, {"size", content.content.size()}};
}

json dump_checkpoint(const RecoveredCheckpoint& checkpoint) {
  json result = dump_content(checkpoint);
  result["is_in_log"] = checkpoint.annex.has_value();
  result["predecessor_sizes"] = result["carried_runs"] = json::array();
  for (const Buffer& link : checkpoint.predecessors)
    result["predecessor_sizes"].push_back(link.size());
  for (const RecordRun& run : checkpoint.runs) {
    result["carried_runs"].push_back({{"start_offset", run.start.value},
                                      {"end_offset", run.end.value},
                                      {"size", run.batches.size()}});
  }
  return result;
}

json dump_log_files(const ShardImage& image) {
  json files = json::array();
  for (const auto& [number, file] : image.log_files) {
    files.push_back({{"path", get_log_file_path(image.path, number)},
                     {"size", file->size},
                     {"live_size", file->live_size}});
  }
  return files;
}

json dump_entry(const format::Entry& entry) {
  format::EntryContent content = entry;
  content.body = {};
  json result = dump_json(content, entry.version);
  result["body"] = dump_content({entry.body, entry.version});
  result["checksum"] = entry.checksum.value;
  return result;
}

json dump_replica(const RecoveredReplica& replica) {
  json entries = json::array();
  for (const format::Entry& entry : replica.entries) entries.push_back(dump_entry(entry));
  return {{"group", dump_json(replica.group)},
          {"state", dump_json(replica.state)},
          {"checkpoint", replica.checkpoint ? dump_checkpoint(*replica.checkpoint) : json()},
          {"is_checkpoint_lost", replica.is_checkpoint_lost},
          {"entries", std::move(entries)}};
}

json dump_shard(const RecoveredShard& shard) {
  json replicas = json::array();
  for (const RecoveredReplica& replica : shard.replicas) {
    replicas.push_back(dump_replica(replica));
    replicas.back()["slot"] = shard.image->replicas.at(replica.group).slot;
  }
  return {{"path", shard.image->path},
          {"record", dump_json(shard.image->record)},
          {"wal_head", shard.wal_position},
          {"checkpoint_log", dump_log_files(*shard.image)},
          {"replicas", std::move(replicas)}};
}

}  // namespace

json summarize_directory(const DataDirectory& directory) {
  std::size_t replica_count = 0;
  for (const RecoveredShard& shard : directory.shards) replica_count += shard.replicas.size();
  const NodeRecord& node = directory.node;
  return {{"path", directory.options.path},
          {"is_empty", directory.is_empty},
          {"is_restored", directory.is_restored},
          {"node_id", node.node_id.value},
          {"cluster_id", fmt::format("{:016x}", node.cluster_id)},
          {"format_level", node.format_level.value},
          {"format_floor", node.format_floor.value},
          {"shard_count", node.shard_count},
          {"replica_count", replica_count},
          {"findings", directory.findings}};
}

json dump_directory(const DataDirectory& directory) {
  json result = summarize_directory(directory);
  result["node"] = dump_json(directory.node);
  result["files"] = json::object();
  for (const auto& [name, content] : directory.files) result["files"][name] = dump_content(content);
  result["shards"] = json::array();
  for (const RecoveredShard& shard : directory.shards)
    result["shards"].push_back(dump_shard(shard));
  return result;
}

}  // namespace vrlog::storage
