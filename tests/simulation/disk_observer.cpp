#include "disk_observer.h"

#include "storage/shard_recovery.h"

#include "storage/record_table.h"
#include "storage/replica_files.h"
#include "storage/wal_format.h"

namespace vrlog::simulation {

using storage::kSectorPayloadSize;
using storage::kSectorSize;

namespace {

std::string get_volume(std::string_view path) {
  return std::string(path.substr(0, path.find('/', 1)));
}

}  // namespace

void DiskObserver::observe_operation(const environment::DiskOperation& operation,
                                     const environment::FileSystem& files) {
  if (operation.kind == environment::DiskOperationKind::kRemove)
    observe_removal(operation.path, files);
  if (operation.kind != environment::DiskOperationKind::kWrite) return;
  if (operation.path.ends_with("/wal")) observe_wal_sectors(operation);
  if (operation.path.find("/records-") != std::string::npos) observe_record_slots(operation, files);
}

// The deletion of a whole replica follows its tombstone, or happens during a boot.
void DiskObserver::observe_removal(std::string_view path, const environment::FileSystem& files) {
  if (!is_intact_ || (!path.ends_with(".segment") && !path.ends_with(".range"))) return;
  const std::string_view replica_path = path.substr(0, path.rfind("/segments/"));
  const std::optional<GroupId> group =
      storage::parse_replica_name(std::string(replica_path.substr(replica_path.rfind('/') + 1)));
  if (group && locations_[*group].contains(get_volume(path)))
    logs_.get_deletion_checker(*group).check_removal(path, files);
}

void DiskObserver::observe_wal_sectors(const environment::DiskOperation& operation) {
  const storage::SectorHeader header = storage::peek_sector(operation.bytes);
  if (header.count == 0) return;
  const auto write =
      partial_writes_.try_emplace({std::string(operation.path), header.write_position}).first;
  last_wal_positions_[write->first.first] = operation.position;
  auto& [payload, sector_count] = write->second;
  if (payload.empty()) payload.extend(header.count * kSectorPayloadSize);
  for (std::size_t index = 0; index < operation.length / kSectorSize; ++index, ++sector_count) {
    std::copy_n(&operation.bytes[(index * kSectorSize) + storage::kSectorHeaderSize],
                kSectorPayloadSize, payload.data() + ((header.index + index) * kSectorPayloadSize));
  }
  if (sector_count < header.count) return;
  for (Bytes rest = payload; !rest.empty() && rest[0] != 0;) {
    const format::Envelope envelope = format::parse_envelope(rest).value();
    if (envelope.type == format::Entry::kFrameType) {
      const Buffer frame = Buffer::copy_from(rest.first(envelope.get_frame_size()));
      logs_.record_durable_entry(node_, format::parse_entry(frame, {}).value());
    }
    rest = rest.subspan(envelope.get_frame_size());
  }
  partial_writes_.erase(write);
}

// A slot counts once it is written to the second copy of a pair. As in the WAL, a write that a
// faulty disk loses or misdirects counts too, because the node receives its completion.
void DiskObserver::observe_record_slots(const environment::DiskOperation& operation,
                                        const environment::FileSystem& files) {
  std::string partner_path(operation.path);
  partner_path.back() ^= 1;
  // The write of a pair arrives in two parts, one for each copy.
  const storage::WalPosition write_position{operation.position};
  const auto first_part = partial_writes_.extract({partner_path, write_position});
  const bool is_second_part =
      first_part && std::ranges::equal(Bytes(first_part.mapped().payload), operation.bytes);
  if (!is_second_part) {
    PartialWrite write;
    write.payload.append(operation.bytes);
    partial_writes_[{std::string(operation.path), write_position}] = std::move(write);
  }
  const Buffer partner = files.has_path(partner_path) ? files.read_file(partner_path) : Buffer{};
  const Buffer bytes = Buffer::copy_from(operation.bytes);
  for (std::size_t start = 0; start < bytes.size(); start += storage::kSlotSize) {
    const Buffer frame = bytes.slice(start, storage::kSlotSize);
    const std::uint64_t position = operation.position + start;
    const bool is_in_partner =
        position + frame.size() <= partner.size() && partner.slice(position, frame.size()) == frame;
    if (!is_in_partner && (is_intact_ || !is_second_part)) continue;
    const auto slot =
        format::parse_frame(frame, {}).and_then(format::decode_frame<storage::RecordSlot>);
    const auto* record = slot ? std::get_if<storage::ReplicaRecord>(&slot->content) : nullptr;
    if (record != nullptr && record_location(operation.path, record->state)) {
      observe_state(record->state);
      record_durable_view(record->state);
    }
    const auto* tombstone = slot ? std::get_if<storage::ReplicaTombstone>(&slot->content) : nullptr;
    if (tombstone != nullptr) observe_tombstone(operation.path, tombstone->group);
  }
}

bool DiskObserver::record_location(std::string_view path, const format::DurableState& state) {
  auto& locations = locations_[state.group];
  const std::string volume = get_volume(path);
  if (const auto inactive = inactive_replicas_.find({volume, state.group});
      inactive != inactive_replicas_.end() && inactive->second.state->identity == state.identity) {
    // The store changes only log_head by itself.
    format::DurableState boot_state = *inactive->second.state;
    boot_state.log_head = state.log_head;
    if (state == boot_state) return false;
    observe_replica(volume, inactive_replicas_.extract(inactive).mapped());
  }
  // The first record of a real learner on a volume has reserved no offsets.
  if (!state.membership.contains(state.identity) && state.offset_limit > Offset{} &&
      !locations.empty() && !locations.contains(volume))
    return false;
  locations[volume] = state.identity;
  return true;
}

void DiskObserver::observe_tombstone(std::string_view path, GroupId group) {
  locations_[group].erase(get_volume(path));
  if (is_intact_ && locations_[group].empty()) logs_.record_removal(node_, group);
}

void DiskObserver::observe_state(const format::DurableState& state) {
  const format::DurableState* previous = logs_.find_state(node_, state.group);
  if (previous != nullptr && *previous == state) return;
  if (is_intact_) {
    CHECK(!state.damage.is_restored && state.damage.lost_heads.empty(),
          "node={} reports damage of group={} on an intact disk", node_, state.group);
    CHECK((durable_views_[{state.group, state.identity}] <=
           format::EpochView{state.membership.epoch, state.view}),
          "promise 3: node={} lowered the durable view of group={} to {}.{}", node_, state.group,
          state.membership.epoch, state.view);
  }
  logs_.record_durable_state(node_, state);
}

std::optional<Op> find_missing_op(const storage::RecoveredReplica& replica) {
  std::map<format::EntryId, Checksum> parents;
  for (const format::Entry& entry : replica.entries) parents[entry.get_id()] = entry.parent;
  for (format::EntryId id = replica.state->log_head; id.op > replica.state->checkpoint.entry.op;
       id = {id.op - 1, parents[id]}) {
    if (!parents.contains(id)) return id.op;
  }
  return std::nullopt;
}

void DiskObserver::check_recorded_log(const storage::RecoveredReplica& replica) {
  const std::optional<Op> op = find_missing_op(replica);
  CHECK(!op, "promise 1: node={} lost op={} of group={} on an intact disk", node_, *op,
        replica.group);
}

void DiskObserver::record_durable_view(const format::DurableState& state) {
  format::EpochView& view = durable_views_[{state.group, state.identity}];
  view = std::max(view, {state.membership.epoch, state.view});
}

void DiskObserver::observe_boot_end(const storage::DataDirectory& directory) {
  for (const storage::RecoveredShard& shard : directory.shards) {
    for (const storage::RecoveredReplica& replica : shard.replicas) {
      if (replica.state) record_durable_view(*replica.state);
    }
  }
}

void DiskObserver::observe_replica(const std::string& volume,
                                   const storage::RecoveredReplica& replica) {
  locations_[replica.group][volume] = replica.state->identity;
  observe_state(*replica.state);
  if (is_intact_) check_recorded_log(replica);
  for (const format::Entry& entry : replica.entries) logs_.record_durable_entry(node_, entry);
}

void DiskObserver::observe_boot(const storage::DataDirectory& directory,
                                InactiveReplicas inactive_replicas) {
  inactive_replicas_ = std::move(inactive_replicas);
  partial_writes_.clear();
  locations_.clear();
  for (const storage::RecoveredShard& shard : directory.shards) {
    for (const storage::RecoveredReplica& replica : shard.replicas) {
      CHECK(!is_intact_ || !replica.is_checkpoint_lost,
            "node={} lost the checkpoint of group={} on an intact disk", node_, replica.group);
      if (replica.state) observe_replica(get_volume(shard.image->path), replica);
    }
  }
}

}  // namespace vrlog::simulation
