#include "node/node_volumes.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::node {
namespace {

void record_failure(replica::Volume& volume, const Error& error) {
  log_error("event=disk_failed path={:?} reason={:?} effect={:?}", volume.get_path(), error.message,
            "its replicas are refilled in the other data directories");
  volume.update_status([&](replica::VolumeStatus& status) { status.failure = error.message; });
}

}  // namespace

Result<> NodeVolumes::open_volumes(const std::vector<std::string>& paths,
                                   const storage::VolumeSet& volumes,
                                   std::span<io::EventLoop* const> shard_loops) {
  for (const std::string& path : paths) {
    volumes_.emplace_back(path, [this, path](const Error& error) {
      if (volumes_.size() == 1) return environment_.stop_node(error);
      shards_.loop.post_task([this, path, error] { fail_volume(path, error); });
    });
  }
  for (const auto& [path, error] : volumes.failures) record_failure(get_volume(path), error);
  usable_count_ = volumes.directories.size();
  for (const storage::DataDirectory& directory : volumes.directories) {
    for (io::EventLoop* loop : shard_loops) {
      std::unique_ptr<io::EventLoop> own_loop;
      if (usable_count_ > 1) own_loop = TRY(environment_.create_volume_loop(*loop));
      loops_[directory.options.path].push_back(own_loop ? own_loop.get() : loop);
      owned_loops_.push_back(std::move(own_loop));
    }
  }
  store_ = std::make_unique<storage::MirroredNodeStore>(
      volumes, [this](const std::string& path) -> io::EventLoop& { return *loops_.at(path)[0]; },
      [this](const std::string& path, const Error& error) {
        get_volume(path).report_failure(error);
      });
  return {};
}

std::vector<ShardVolume> NodeVolumes::list_shard_volumes(storage::VolumeSet& volumes,
                                                         std::size_t shard_index) {
  std::vector<ShardVolume> result;
  for (replica::Volume& volume : volumes_) {
    for (storage::DataDirectory& directory : volumes.directories) {
      if (directory.options.path != volume.get_path()) continue;
      result.push_back(
          {volume, *loops_.at(volume.get_path())[shard_index], directory.shards[shard_index]});
    }
  }
  return result;
}

void NodeVolumes::release_store(Task on_released) {
  if (!store_) return on_released();
  store_->close_store([this, on_released = std::move(on_released)]() mutable {
    store_.reset();
    on_released();
  });
}

std::vector<replica::VolumeStatus> NodeVolumes::list_statuses() const {
  std::vector<replica::VolumeStatus> statuses;
  for (const replica::Volume& volume : volumes_) {
    replica::VolumeStatus& status = statuses.emplace_back(volume.get_status());
    if (!status.failure.empty()) status = {.path = status.path, .failure = status.failure};
  }
  return statuses;
}

replica::Volume& NodeVolumes::get_volume(const std::string& path) {
  return *std::ranges::find(volumes_, path, &replica::Volume::get_path);
}

void NodeVolumes::fail_volume(const std::string& path, const Error& error) {
  replica::Volume& volume = get_volume(path);
  if (!volume.get_status().failure.empty()) return;
  if (usable_count_ == 1) return environment_.stop_node(error);
  hit_probe<"node.volume_failed">();
  --usable_count_;
  record_failure(volume, error);
  if (store_) store_->remove_volume(path);
  shards_.post_to_all([&volume](Shard& shard) {
    if (ShardReplicas* replicas = shard.get_replicas()) replicas->abandon_volume(volume);
  });
}

}  // namespace vrlog::node
