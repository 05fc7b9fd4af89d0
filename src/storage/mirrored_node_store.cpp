#include "storage/mirrored_node_store.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::storage {
namespace {

// A write waits for one to two times this for a volume that lags behind another.
constexpr Duration kMaxLag = 500ms;

}  // namespace

MirroredNodeStore::MirroredNodeStore(
    const VolumeSet& volumes, absl::FunctionRef<io::EventLoop&(const std::string& path)> get_loop,
    ErrorHandler on_error)
    : loop_(get_loop(volumes.directories.front().options.path)),
      on_error_(std::move(on_error)),
      volumes_(volumes.directories.front().node.volumes) {
  const std::map<std::string, VersionedContent>& files = volumes.directories.front().files;
  for (const auto& [name, file] : files) file_writes_[name] = make_file_write(name, file);
  for (const DataDirectory& directory : volumes.directories) {
    const std::string& path = directory.options.path;
    Mirror& mirror = mirrors_.emplace_back(Mirror{path, directory.node.directory_id});
    mirror.store = std::make_unique<NodeStore>(
        get_loop(path), directory, [this, path](const Error& error) { on_error_(path, error); });
    for (const auto& [name, file] : files) {
      if (!directory.files.contains(name) || directory.files.at(name) != file)
        mirror.skipped_files.insert(name);
    }
    for (const auto& [name, file] : directory.files) {
      if (files.contains(name)) continue;
      file_writes_[name] = make_file_write(name, std::nullopt);
      mirror.skipped_files.insert(name);
    }
  }
  for (Mirror& mirror : mirrors_) catch_up(mirror);
}

auto MirroredNodeStore::make_file_write(const std::string& name,
                                        std::optional<VersionedContent> content) -> Write {
  return [name, content = std::move(content)](NodeStore& store, Task on_done) {
    if (!content) return store.remove_file(name, std::move(on_done));
    store.write_file(name, *content, std::move(on_done));
  };
}

NodeStore& MirroredNodeStore::get_first_store() const {
  return *std::ranges::find_if(mirrors_, [](const Mirror& mirror) {
            return mirror.store != nullptr;
          })->store;
}

void MirroredNodeStore::set_cluster_id(ClusterId cluster_id, Task on_durable) {
  const auto write = [=](NodeStore& store, Task on_done) {
    store.set_cluster_id(cluster_id, std::move(on_done));
  };
  submit_write({}, write, std::move(on_durable));
}

void MirroredNodeStore::set_format_levels(FormatVersion level, FormatVersion floor,
                                          Task on_durable) {
  const auto write = [=](NodeStore& store, Task on_done) {
    store.set_format_levels(level, floor, std::move(on_done));
  };
  submit_write({}, write, std::move(on_durable));
}

void MirroredNodeStore::mark_restored(Task on_durable) {
  const auto write = [disk_id = generate_disk_id(loop_)](NodeStore& store, Task on_done) {
    store.mark_restored(disk_id, std::move(on_done));
  };
  submit_write({}, write, std::move(on_durable));
}

void MirroredNodeStore::write_file(const std::string& name, VersionedContent content,
                                   Task on_durable) {
  file_writes_[name] = make_file_write(name, std::move(content));
  submit_write(name, file_writes_[name], std::move(on_durable));
}

void MirroredNodeStore::remove_file(const std::string& name, Task on_durable) {
  file_writes_[name] = make_file_write(name, std::nullopt);
  submit_write(name, file_writes_[name], std::move(on_durable));
}

void MirroredNodeStore::write_unversioned_file(const std::string& name, Buffer content,
                                               Task on_durable) {
  file_writes_[name] = [name, content = std::move(content)](NodeStore& store, Task on_done) {
    store.write_unversioned_file(name, content, std::move(on_done));
  };
  submit_write(name, file_writes_[name], std::move(on_durable));
}

void MirroredNodeStore::adopt_unversioned_file(const std::string& name,
                                               const VersionedContent& file) {
  for (const Mirror& mirror : mirrors_) {
    if (mirror.store) mirror.store->adopt_unversioned_file(name, file);
  }
}

void MirroredNodeStore::start_scrubbing(Duration interval) {
  for (const Mirror& mirror : mirrors_) {
    if (mirror.store) mirror.store->start_scrubbing(interval);
  }
}

void MirroredNodeStore::close_store(Task on_closed) {
  on_closed_ = std::move(on_closed);
  for (Mirror& mirror : mirrors_) {
    if (!mirror.store) continue;
    mirror.store->close_store([this, &mirror] {
      mirror.is_closed = true;
      finish_closing();
    });
  }
}

void MirroredNodeStore::finish_closing() {
  const auto is_open = [](const Mirror& mirror) { return mirror.store && !mirror.is_closed; };
  if (on_closed_ && std::ranges::none_of(mirrors_, is_open))
    loop_.post_task(std::exchange(on_closed_, nullptr));
}

void MirroredNodeStore::remove_volume(const std::string& path) {
  Mirror& mirror = *std::ranges::find(mirrors_, path, &Mirror::path);
  mirror.store.reset();
  set_stale(mirror, true);
  finish_closing();
}

bool MirroredNodeStore::is_stale(const Mirror& mirror) const {
  return !volumes_.records.empty() && volumes_.records.at(mirror.directory_id).is_stale;
}

bool MirroredNodeStore::is_volume_current(std::uint64_t directory_id) const {
  const auto mirror = std::ranges::find(mirrors_, directory_id, &Mirror::directory_id);
  return mirror != mirrors_.end() && !is_stale(*mirror);
}

auto MirroredNodeStore::list_awaited_mirrors() const -> std::vector<const Mirror*> {
  std::vector<const Mirror*> current_mirrors;
  std::vector<const Mirror*> stale_mirrors;
  for (const Mirror& mirror : mirrors_) {
    if (mirror.store) (is_stale(mirror) ? stale_mirrors : current_mirrors).push_back(&mirror);
  }
  return current_mirrors.empty() ? stale_mirrors : current_mirrors;
}

void MirroredNodeStore::submit_write(const std::string& file_name, const Write& write,
                                     Task on_durable) {
  const std::uint64_t write_id = ++last_write_id_;
  if (on_durable) completions_[write_id] = std::move(on_durable);
  for (Mirror& mirror : mirrors_) {
    if (!mirror.store) continue;
    // The queue of a full volume would grow without bound.
    if (!file_name.empty() && is_stale(mirror) && !mirror.pending_write_ids.empty()) {
      mirror.skipped_files.insert(file_name);
    } else {
      start_write(mirror, write_id, write);
    }
  }
}

void MirroredNodeStore::start_write(Mirror& mirror, std::uint64_t write_id, const Write& write) {
  mirror.pending_write_ids.insert(write_id);
  if (mirrors_.size() > 1 && !timed_write_id_) {
    timed_write_id_ = write_id;
    lag_timer_->start_timer(kMaxLag);
  }
  write(*mirror.store, [this, &mirror, write_id] {
    mirror.pending_write_ids.erase(write_id);
    catch_up(mirror);
    complete_writes();
  });
}

void MirroredNodeStore::catch_up(Mirror& mirror) {
  if (!mirror.pending_write_ids.empty()) return;
  if (mirror.skipped_files.empty()) return set_stale(mirror, false);
  for (const std::string& name : std::exchange(mirror.skipped_files, {}))
    start_write(mirror, ++last_write_id_, file_writes_.at(name));
}

void MirroredNodeStore::set_stale(const Mirror& mirror, bool is_now_stale) {
  if (is_stale(mirror) == is_now_stale) return;
  hit_probe<"storage.volume_staleness_changed">();
  log_info("event=node_files_{} path={:?}", is_now_stale ? "stale" : "current", mirror.path);
  volumes_.records.at(mirror.directory_id).is_stale = is_now_stale;
  ++volumes_.revision;
  const auto write = [volumes = volumes_](NodeStore& store, Task on_done) {
    store.set_volumes(volumes, std::move(on_done));
  };
  submit_write({}, write, nullptr);
  stale_write_id_ = last_write_id_;
}

void MirroredNodeStore::mark_lagging_mirrors() {
  const auto is_lagging = [write_id = *timed_write_id_](const Mirror* mirror) {
    return !mirror->pending_write_ids.empty() && *mirror->pending_write_ids.begin() <= write_id;
  };
  const std::vector<const Mirror*> mirrors = list_awaited_mirrors();
  if (!std::ranges::all_of(mirrors, is_lagging)) {
    for (const Mirror* mirror : mirrors) {
      if (is_lagging(mirror)) set_stale(*mirror, true);
    }
  }
  timed_write_id_.reset();
  if (completions_.empty()) return;
  timed_write_id_ = last_write_id_;
  lag_timer_->start_timer(kMaxLag);
}

void MirroredNodeStore::complete_writes() {
  const auto is_complete = [this](const auto& completion) {
    return std::ranges::none_of(list_awaited_mirrors(), [&](const Mirror* mirror) {
      return is_stale(*mirror) || mirror->pending_write_ids.contains(completion.first) ||
             mirror->pending_write_ids.contains(stale_write_id_);
    });
  };
  for (auto found = std::ranges::find_if(completions_, is_complete); found != completions_.end();
       found = std::ranges::find_if(completions_, is_complete)) {
    completions_.extract(found).mapped()();
  }
}

}  // namespace vrlog::storage
