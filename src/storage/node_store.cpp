#include "storage/node_store.h"

#include "base/log.h"
#include "storage/space_reserve.h"

namespace vrlog::storage {
namespace {

// Returns the file's name and content.
std::pair<std::string, Buffer> encode_node_file(const std::string& name, VersionedContent content) {
  return {name + std::string(kNodeFileSuffix),
          format::encode_frame(NodeFile{name, std::move(content.content)}, content.version)};
}

}  // namespace

DiskId generate_disk_id(io::EventLoop& loop) { return DiskId{loop.generate_random() | 1U}; }

format::FormatSupport limit_support(format::FormatSupport support, FormatVersion floor) {
  support.versions.max = floor;
  support.fingerprints.erase(support.fingerprints.upper_bound(floor), support.fingerprints.end());
  return support;
}

NodeStore::NodeStore(io::EventLoop& loop, const DataDirectory& directory,
                     Function<void(const Error&)> on_fatal_error)
    : loop_(loop),
      options_(directory.options),
      lock_(directory.lock),
      record_(directory.node),
      on_fatal_error_(std::move(on_fatal_error)),
      records_(loop, directory.node_table, statistics_,
               [this](const Error& error) { handle_error(error); }),
      files_(loop, [this](const Error& error) { handle_error(error); }) {
  for (const auto& [name, content] : directory.files)
    frames_.insert(encode_node_file(name, content));
}

void NodeStore::set_cluster_id(ClusterId cluster_id, Task on_durable) {
  record_.cluster_id = cluster_id;
  write_record(std::move(on_durable));
}

void NodeStore::set_format_levels(FormatVersion level, FormatVersion floor, Task on_durable) {
  const format::VersionRange versions = options_.support.versions;
  CHECK(level <= floor && versions.contains(level) && versions.contains(floor),
        "level={} floor={} range={}", level, floor, versions);
  const bool is_new_level = std::exchange(record_.format_level, level) != level;
  record_.format_floor = floor;
  record_.support = limit_support(options_.support, floor);
  if (!is_new_level || unversioned_contents_.empty()) return write_record(std::move(on_durable));
  write_record([this, on_durable = std::move(on_durable)]() mutable {
    for (const auto& [name, content] : unversioned_contents_)
      write_file(name, {content, record_.format_level}, nullptr);
    files_.submit_work([](io::Disk& /*disk*/) { return Result<>(); }, std::move(on_durable));
  });
}

void NodeStore::set_volumes(VolumeList volumes, Task on_durable) {
  record_.volumes = std::move(volumes);
  write_record(std::move(on_durable));
}

void NodeStore::mark_restored(DiskId disk_id, Task on_durable) {
  record_.disk_id = disk_id;
  ++record_.restore_count;
  write_record(std::move(on_durable));
}

void NodeStore::write_file(const std::string& name, VersionedContent content, Task on_durable) {
  const auto file = encode_node_file(name, std::move(content));
  frames_[file.first] = file.second;
  files_.submit_work(
      [path = options_.path, file](io::Disk& disk) {
        return replace_node_file(disk, path, file.first, file.second);
      },
      std::move(on_durable));
}

void NodeStore::write_unversioned_file(const std::string& name, Buffer content, Task on_durable) {
  unversioned_contents_[name] = content;
  write_file(name, {std::move(content), record_.format_level}, std::move(on_durable));
}

void NodeStore::remove_file(const std::string& name, Task on_durable) {
  const std::string file_name = name + std::string(kNodeFileSuffix);
  frames_.erase(file_name);
  unversioned_contents_.erase(name);
  files_.submit_work(
      [path = options_.path, file_name](io::Disk& disk) -> Result<> {
        TRY(remove_tree(disk, fmt::format("{}/{}", path, file_name)));
        return disk.sync_directory(path);
      },
      std::move(on_durable));
}

void NodeStore::adopt_unversioned_file(const std::string& name, const VersionedContent& file) {
  unversioned_contents_[name] = file.content;
  if (file.version != record_.format_level) write_unversioned_file(name, file.content, nullptr);
}

void NodeStore::start_scrubbing(Duration interval) {
  scrub_timer_ = loop_.create_timer([this, interval] {
    scrub_timer_->start_timer(interval);
    records_.scrub_slots(1);
    if (on_fatal_error_) scrub_files();
  });
  scrub_timer_->start_timer(interval);
}

void NodeStore::close_store(Task on_closed) {
  scrub_timer_.reset();
  records_.stop_writing();
  files_.cancel_work();
  records_.wait_for_job([this, on_closed = std::move(on_closed)]() mutable {
    files_.wait_for_job(std::move(on_closed));
  });
}

void NodeStore::scrub_files() {
  files_.submit_work(
      [directory = options_.path, frames = frames_](io::Disk& disk) -> Result<> {
        for (const auto& [name, frame] : frames) {
          const std::string path = fmt::format("{}/{}", directory, name);
          // A former spare file has zeros after the frame.
          const Buffer content = read_file_for_scrub(disk, path).value_or(frame);
          if (content.size() >= frame.size() && content.slice(0, frame.size()) == frame) continue;
          log_warning("event=file_damaged path={:?}", path);
          TRY(replace_node_file(disk, directory, name, frame));
        }
        return {};
      },
      nullptr);
}

void NodeStore::write_record(Task on_durable) {
  records_.write_slot(0, record_, record_.get_frame_version(), std::move(on_durable));
}

void NodeStore::handle_error(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) return;
  records_.stop_writing();
  files_.cancel_work();
  if (on_fatal_error_) std::exchange(on_fatal_error_, nullptr)(error);
}

}  // namespace vrlog::storage
