#include "node/volumes/segment_copier.h"

#include "storage/files.h"

namespace vrlog::node {
namespace {

// Above the granularity of any file system's times.
constexpr Duration kMinStableAge = 3s;

// No replica opens the incomplete files in this directory.
std::string get_incoming_path(const std::string& replica_path) {
  return fmt::format("{}/{}", replica_path, storage::kIncomingName);
}

}  // namespace

void SegmentCopier::run_job(replica::ReplicaContext& context, auto work, auto on_done) {
  // The store would retry a job that lacks space, and fail the volume after any other error.
  const auto result =
      std::make_shared<std::invoke_result_t<decltype(work), io::Disk&, const std::string&>>();
  context.store.submit_replica_work(
      group_,
      [result, work = std::move(work)](io::Disk& disk, const std::string& path) {
        *result = work(disk, path);
        return Result<>();
      },
      lifetime_.guard_callback([this, result, on_done = std::move(on_done)]() mutable {
        if (!*result) return on_error_(result->error());
        std::ignore = std::move(*result).map(std::move(on_done));
      }));
}

void SegmentCopier::copy_changed_files(Task on_done) {
  on_done_ = std::move(on_done);
  max_stable_time_ns_ = (source_.loop.get_wall_time().time_since_epoch() - kMinStableAge) / 1ns;
  run_job(source_, &list_files, [this](FileStamps files) { start_files(std::move(files)); });
}

void SegmentCopier::finish_copy(Task on_done) {
  is_last_pass_ = true;
  copy_changed_files(std::move(on_done));
}

auto SegmentCopier::list_files(io::Disk& disk, const std::string& replica_path)
    -> Result<FileStamps> {
  FileStamps files;
  const std::string directory = storage::get_segment_path(replica_path);
  for (const std::string& name : TRY(disk.list_directory(directory))) {
    auto opened = disk.open_file(fmt::format("{}/{}", directory, name), {});
    // Retention or a rewrite has removed it.
    if (!opened && opened.error().code == ErrorCode::kNotFound) continue;
    const std::unique_ptr<io::File> file = TRY(std::move(opened));
    const std::uint64_t size = TRY(file->get_size());
    const io::FileIdentity identity = TRY(file->get_identity());
    files[name] = {size, identity, TRY(file->get_times()).change_time_ns};
  }
  return files;
}

void SegmentCopier::start_files(FileStamps files) {
  listed_files_ = std::move(files);
  for (const auto& [name, stamp] : listed_files_) {
    if (copied_files_.contains(name) && copied_files_.at(name) == stamp) continue;
    copied_files_.erase(name);
    if (is_last_pass_ || stamp.change_time_ns < max_stable_time_ns_) pending_names_.push_back(name);
  }
  run_job(
      target_,
      [](io::Disk& disk, const std::string& path) {
        return storage::ensure_directory(disk, get_incoming_path(path));
      },
      [this] { continue_pass(); });
}

void SegmentCopier::continue_pass() {
  if (pending_names_.empty())
    return is_last_pass_ ? install_files() : std::exchange(on_done_, nullptr)();
  if (is_last_pass_) return read_chunk(nullptr);
  // Transfers from peers restore redundancy, so they go first.
  source_.limiter.acquire_permit(
      lifetime_.guard_callback(std::bind_front(&SegmentCopier::read_chunk, this)), INT64_MAX);
}

void SegmentCopier::read_chunk(replica::TransferLimiter::Permit permit) {
  const std::string& name = pending_names_.front();
  const std::uint64_t size =
      std::min(source_.options.transfer_chunk_size, listed_files_.at(name).size - position_);
  if (!is_last_pass_) source_.limiter.charge_bytes(size);
  auto read = [name, size, position = position_](io::Disk& disk,
                                                 const std::string& path) -> Result<Buffer> {
    auto opened = disk.open_file(fmt::format("{}/{}", storage::get_segment_path(path), name), {});
    if (!opened && opened.error().code == ErrorCode::kNotFound) return Buffer();
    const std::unique_ptr<io::File> file = TRY(std::move(opened));
    BufferBuilder chunk(size);
    chunk.extend(size);
    chunk.truncate(TRY(file->read_at(position, chunk)));
    return chunk.finish();
  };
  run_job(source_, std::move(read), [this, permit = std::move(permit)](Buffer chunk) {
    write_chunk(std::move(chunk), permit);
  });
}

// An empty chunk ends a file that has shrunk or disappeared, and so has another stamp.
void SegmentCopier::write_chunk(Buffer chunk, replica::TransferLimiter::Permit permit) {
  const std::string& name = pending_names_.front();
  const FileStamp stamp = listed_files_.at(name);
  const std::uint64_t position = position_;
  const bool is_last = chunk.empty() || position + chunk.size() == stamp.size;
  position_ = is_last ? 0 : position + chunk.size();
  if (is_last && stamp.change_time_ns != 0) copied_files_[name] = stamp;
  auto write = [=, chunk = std::move(chunk)](io::Disk& disk, const std::string& path) -> Result<> {
    const auto file = TRY(disk.open_file(fmt::format("{}/{}", get_incoming_path(path), name),
                                         {.is_writable = true, .should_create = true}));
    if (position == 0) TRY(file->set_size(0));
    // The hole of a trimmed segment must take no space on the target either.
    if (!is_last && std::ranges::all_of(Bytes(chunk), std::logical_not())) return {};
    TRY(file->write_at(position, chunk));
    TRY(is_last ? file->sync_data() : file->write_back(position, chunk.size()));
    file->release_cache(position + chunk.size());
    return {};
  };
  if (is_last) pending_names_.pop_front();
  run_job(target_, std::move(write), [this, permit = std::move(permit)] { continue_pass(); });
}

void SegmentCopier::install_files() {
  auto install = [files = listed_files_](io::Disk& disk, const std::string& path) -> Result<> {
    const std::string directory = get_incoming_path(path);
    for (const std::string& name : TRY(disk.list_directory(directory))) {
      if (!files.contains(name)) TRY(disk.remove_path(fmt::format("{}/{}", directory, name)));
    }
    TRY(disk.sync_directory(directory));
    TRY(disk.rename_path(directory, storage::get_segment_path(path)));
    return disk.sync_directory(path);
  };
  run_job(target_, std::move(install), [this] { std::exchange(on_done_, nullptr)(); });
}

}  // namespace vrlog::node
