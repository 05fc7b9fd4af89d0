#include "node/volumes/volume_balancer.h"

#include "node/volumes/replica_move.h"
#include "storage/files.h"

namespace vrlog::node {
namespace {

double get_available_fraction(const io::DiskSpace& space) {
  return static_cast<double>(space.available_bytes) / static_cast<double>(space.total_bytes + 1);
}

// Returns how many bytes can move before the source has a larger available share than the target.
std::uint64_t compute_movable_size(const replica::ReplicaContext& source,
                                   const replica::ReplicaContext& target) {
  const io::DiskSpace& from = source.store.get_disk_space();
  const io::DiskSpace& to = target.store.get_disk_space();
  const std::uint64_t kept_size = 4 * target.options.storage.min_available_bytes;
  if (target.store.is_disk_full() || to.available_bytes <= kept_size ||
      2 * get_available_fraction(from) >= get_available_fraction(to)) {
    return 0;
  }
  const double size =
      (get_available_fraction(to) - get_available_fraction(from)) /
      (1 / static_cast<double>(from.total_bytes + 1) + 1 / static_cast<double>(to.total_bytes + 1));
  return std::min(static_cast<std::uint64_t>(size), to.available_bytes - kept_size);
}

Result<std::uint64_t> measure_files(io::Disk& disk, const std::string& directory) {
  std::uint64_t size = 0;
  for (const std::string& name : TRY(disk.list_directory(directory))) {
    const std::unique_ptr<io::File> file =
        TRY(disk.open_file(fmt::format("{}/{}", directory, name), {}));
    size += TRY(file->get_size()) - TRY(file->measure_deallocated_prefix());
  }
  return size;
}

}  // namespace

VolumeBalancer::VolumeBalancer() = default;
VolumeBalancer::~VolumeBalancer() = default;

void VolumeBalancer::handle_tick(const std::vector<replica::ReplicaSet*>& sets, MonotonicTime now) {
  if (move_) {
    move_->handle_tick();
    if (!move_->is_finished()) return;
    move_.reset();
    target_volume_->update_status(
        [](replica::VolumeStatus& status) { status.is_move_target = false; });
  } else if (now >= next_search_time_) {
    for (replica::ReplicaSet* source : sets) {
      const auto get_movable_size = [source](replica::ReplicaSet* target) {
        return compute_movable_size(source->get_context(), target->get_context());
      };
      if (!move_) start_move(*source, **std::ranges::max_element(sets, {}, get_movable_size));
    }
  } else {
    return;
  }
  // Each store has polled its space by then.
  next_search_time_ = now + 1500ms;
}

void VolumeBalancer::start_move(replica::ReplicaSet& source, replica::ReplicaSet& target) {
  const std::uint64_t max_size = compute_movable_size(source.get_context(), target.get_context());
  if (max_size == 0 || source.is_closing()) return;
  std::pair<std::uint64_t, GroupId> largest;
  source.for_each_replica([&](const replica::HostedReplica& replica) {
    const vsr::RecordStore* records = replica.get_machine().get_record_store();
    std::uint64_t size = records != nullptr ? records->get_stored_size() : 0;
    // Compression can make the files much smaller than their records.
    if (size > max_size) size = poll_file_size(source, replica.get_group());
    // An empty replica frees no space, but needs some to catch up.
    if (size == 0 && replica.get_protocol().get_role() == vsr::Role::kViewChange) size = 1;
    if (size > largest.first && size <= max_size &&
        ReplicaMove::can_move(replica, source.get_context().store))
      largest = {size, replica.get_group()};
  });
  if (largest.first == 0) return;
  // The moves of several shards together could fill the target.
  bool is_taken = false;
  target.get_volume().update_status([&](replica::VolumeStatus& status) {
    is_taken = std::exchange(status.is_move_target, true);
  });
  if (is_taken) return;
  target_volume_ = &target.get_volume();
  move_ = std::make_unique<ReplicaMove>(largest.second, source, target);
}

std::uint64_t VolumeBalancer::poll_file_size(replica::ReplicaSet& set, GroupId group) {
  const auto size = std::make_shared<std::uint64_t>();
  set.get_context().store.submit_replica_work(
      group,
      [size](io::Disk& disk, const std::string& path) {
        *size = measure_files(disk, storage::get_segment_path(path)).value_or(UINT64_MAX);
        return Result<>();
      },
      [sizes = file_sizes_, group, size] { (*sizes)[group] = *size; });
  const auto previous = file_sizes_->extract(group);
  return previous ? previous.mapped() : UINT64_MAX;
}

void VolumeBalancer::check_source() {
  if (move_) move_->check_source();
}

void VolumeBalancer::handle_volume_failure(const replica::ReplicaSet& set) {
  if (move_) move_->handle_volume_failure(set);
}

}  // namespace vrlog::node
