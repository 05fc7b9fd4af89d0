#include "replica/history/replica_archive.h"

#include "base/log.h"
#include "storage/replica_files.h"

namespace vrlog::replica {
namespace {

std::string make_suffix(format::EntryId head, bool is_unverified) {
  return fmt::format(".{}-{}-{:016x}", is_unverified ? "unverified" : "fork", head.op,
                     head.checksum);
}

}  // namespace

ReplicaArchive ReplicaArchive::capture_stopped_replica(const vsr::Replica& protocol) {
  const std::vector<format::Entry> entries = protocol.list_unapplied_entries();
  const format::EntryId head =
      entries.empty() ? protocol.get_applied_id() : entries.back().get_id();
  ReplicaArchive archive(Kind::kRenamed, make_suffix(head, /*is_unverified=*/false));
  archive.add_entries(entries);
  return archive;
}

ReplicaArchive ReplicaArchive::capture_surviving_log(const SurvivingLog& log, bool is_unverified) {
  ReplicaArchive archive(Kind::kRenamed, make_suffix(log.get_head(), is_unverified));
  for (const Buffer& part : log.get_checkpoint_parts())
    archive.files_.emplace_back(fmt::format("{}{}", kArchivedPartPrefix, archive.files_.size()),
                                part);
  archive.add_entries(log.get_entries());
  return archive;
}

ReplicaArchive ReplicaArchive::capture_superseded_replica(
    const storage::RecoveredReplica& replica) {
  format::EntryId head = replica.state ? replica.state->checkpoint.entry : format::EntryId{};
  for (const format::Entry& entry : replica.entries) head = std::max(head, entry.get_id());
  ReplicaArchive archive(Kind::kRenamedUnlessEmpty, make_suffix(head, /*is_unverified=*/false));
  archive.add_entries(replica.entries);
  return archive;
}

ReplicaArchive ReplicaArchive::capture_checkpoint(const storage::CheckpointFile& checkpoint,
                                                  FormatVersion version) {
  ReplicaArchive archive(Kind::kSeparate, make_suffix(checkpoint.id.entry, /*is_unverified=*/true));
  archive.add_entries({});
  archive.files_.emplace_back(storage::get_checkpoint_name(checkpoint.id),
                              storage::encode_checkpoint_file(checkpoint, version, {}));
  return archive;
}

ReplicaArchive ReplicaArchive::capture_entries(std::span<const format::Entry> entries) {
  ReplicaArchive archive(Kind::kSeparate, fmt::format(".replaced-{}-{:016x}", entries.front().op,
                                                      entries.back().checksum));
  archive.event_name_ = "entries_archived";
  archive.add_entries(entries);
  return archive;
}

void ReplicaArchive::add_entries(std::span<const format::Entry> entries) {
  BufferBuilder frames;
  for (const format::Entry& entry : entries) frames.append(entry.frame);
  files_.emplace_back("entries", frames.finish());
}

Result<> ReplicaArchive::write_files(io::Disk& disk, const std::string& replica_path) const {
  if (kind_ == Kind::kRenamedUnlessEmpty && TRY(storage::list_names(disk, replica_path)).empty())
    return {};
  std::string path = replica_path + suffix_;
  const std::string directory = kind_ == Kind::kSeparate ? path : replica_path;
  TRY(storage::ensure_replica_directories(disk, directory));
  for (const auto& [name, content] : files_)
    TRY(storage::replace_file(disk, directory, name, content));
  if (kind_ != Kind::kSeparate) {
    // A restore can bring back a history that already has an archive.
    for (int index = 2; disk.list_directory(path); ++index)
      path = fmt::format("{}{}.{}", replica_path, suffix_, index);
    TRY(disk.rename_path(replica_path, path));
  }
  log_warning("event={} path={:?}", event_name_, path);
  return disk.sync_directory(storage::get_parent_path(replica_path));
}

void ReplicaArchive::submit_write(storage::ShardStore& store, GroupId group,
                                  Task on_durable) const {
  store.submit_replica_work(group, std::bind_front(&ReplicaArchive::write_files, *this),
                            std::move(on_durable));
}

}  // namespace vrlog::replica
