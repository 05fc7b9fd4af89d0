#include "storage/checkpoint_log.h"

#include "base/log.h"
#include "base/probe.h"

namespace vrlog::storage {
namespace {

constexpr std::uint64_t kFilesPerWalSize = 64;
// The padding of a batch must be below half of this, or a compaction could gain nothing.
constexpr std::uint64_t kMinTargetFileSize = 4 * io::kBlockSize;
// The event loop visits each part of a file that is compacted.
constexpr std::uint64_t kMaxTargetFileSize = 2 << 20;
constexpr Duration kBatchDelay = 20ms;
constexpr Duration kReadRetryDelay = 1s;

std::size_t compute_frame_size(const LogPart& part, const Buffer& content) {
  return format::kEnvelopeSize + format::get_encoded_size(CheckpointPart{}, part.version) +
         content.size();
}

struct PartLocation {
  std::uint64_t position = 0;
  Checksum checksum;
};

// Returns nullopt if bytes, the content of a log file, lack the part.
std::optional<Buffer> extract_content(const Buffer& bytes, PartLocation location) {
  if (location.position >= bytes.size()) return std::nullopt;
  const Result<format::Frame> frame =
      format::parse_frame(bytes.slice(location.position, bytes.size() - location.position), {});
  const Result<CheckpointPart> part = frame.and_then(format::decode_frame<CheckpointPart>);
  if (!part ||
      compute_content_checksum(part->content, frame->envelope.version) != location.checksum)
    return std::nullopt;
  return part->content;
}

}  // namespace

CheckpointLog::CheckpointLog(StoreContext& context, LogFiles files, Function<bool()> can_delay)
    : context_(context),
      can_delay_(std::move(can_delay)),
      target_file_size_(std::clamp(context.record.wal.size / kFilesPerWalSize, kMinTargetFileSize,
                                   kMaxTargetFileSize)),
      files_(std::move(files)),
      active_number_(files_.empty() ? 0 : files_.rbegin()->first + 1),
      reads_(context.loop.create_disk_queue(io::DiskPriority::kBackground)),
      batch_timer_(context.loop.create_timer([this] { start_batch(); })),
      retry_timer_(context.loop.create_timer([this] {
        is_moving_parts_ = false;
        schedule_compaction();
      })) {
  schedule_compaction();
}

// On a full disk, small files keep the unused bytes within the reserve.
std::uint64_t CheckpointLog::get_min_file_size() const {
  return context_.space.is_full() ? kMinTargetFileSize : target_file_size_;
}

SharedPart CheckpointLog::append_part(GroupId group, VersionedContent content,
                                      std::optional<Checksum> checksum) {
  if (!checksum) checksum = compute_content_checksum(content.content, content.version);
  queue_.push_back(
      {std::make_shared<LogPart>(group, *checksum, content.version), std::move(content.content)});
  schedule_batch();
  return queue_.back().part;
}

void CheckpointLog::schedule_batch() {
  if (queue_.empty() || !batch_.empty() || std::exchange(is_batch_scheduled_, true)) return;
  if (can_delay_()) {
    batch_timer_->start_timer(kBatchDelay);
  } else {
    context_.loop.defer_task(lifetime_.guard_callback([this] { start_batch(); }));
  }
}

void CheckpointLog::start_batch() {
  is_batch_scheduled_ = false;
  if (context_.is_stopped()) return;
  std::vector<std::pair<CheckpointPart, FormatVersion>> frames;
  std::uint64_t size = 0;
  for (; !queue_.empty() && size < target_file_size_; queue_.pop_front()) {
    const QueuedPart& queued = batch_.emplace_back(std::move(queue_.front()));
    size += compute_frame_size(*queued.part, queued.content);
    frames.emplace_back(CheckpointPart{queued.part->group, queued.content}, queued.part->version);
  }
  size = (size + io::kBlockSize - 1) / io::kBlockSize * io::kBlockSize;
  batch_number_ = active_number_;
  std::shared_ptr<LogFile>& file = files_[batch_number_];
  if (!file) file = std::make_shared<LogFile>();
  const std::uint64_t position = std::exchange(file->size, file->size + size);
  if (file->size >= get_min_file_size()) close_active_file();
  context_.space.report_write(size);
  context_.statistics.checkpoint_log_written_bytes += size;
  writes_.submit_work(
      [path = context_.path, number = batch_number_, position, size,
       frames = std::move(frames)](io::Disk& disk) {
        BufferBuilder bytes(size);
        for (const auto& [part, version] : frames) format::append_frame(bytes, part, version);
        const std::size_t padding_size = size - bytes.size();
        std::fill_n(bytes.extend(padding_size), padding_size, 0);
        return append_to_log_file(disk, path, number, position, bytes);
      },
      [this, file, position] { finish_batch(file, position); });
}

void CheckpointLog::finish_batch(const std::shared_ptr<LogFile>& file, std::uint64_t position) {
  ++context_.statistics.checkpoint_batch_count;
  std::vector<QueuedPart> batch = std::exchange(batch_, {});
  const std::uint64_t start_position = position;
  for (const QueuedPart& queued : batch) {
    const std::size_t frame_size = compute_frame_size(*queued.part, queued.content);
    assign_part_location(queued.part, file, position, frame_size);
    position += frame_size;
  }
  // After a full batch, a delay would limit the log's throughput.
  if (!queue_.empty() && position - start_position >= target_file_size_) start_batch();
  schedule_batch();
  schedule_compaction();
  auto run_completion = lifetime_.guard_callback([this](Task& on_durable) {
    if (on_durable && !context_.is_stopped()) on_durable();
  });
  for (QueuedPart& queued : batch) run_completion(queued.on_durable);
}

void CheckpointLog::schedule_compaction() {
  if ((files_.empty() && purges_.empty()) || std::exchange(is_compaction_scheduled_, true)) return;
  context_.loop.defer_task(lifetime_.guard_callback([this] { compact_files(); }));
}

void CheckpointLog::compact_files() {
  is_compaction_scheduled_ = false;
  if (context_.is_stopped()) return;
  if (!is_deleting_files_) delete_unused_files();
  if (!is_moving_parts_) {
    if (const std::optional<std::uint64_t> number = select_compacted_file()) move_parts(*number);
  }
  finish_purges();
}

void CheckpointLog::delete_unused_files() {
  std::vector<std::uint64_t> numbers;
  for (const auto& [number, file] : files_) {
    if (file->live_size > 0 || !is_closed(number)) continue;
    if (!file->is_retained || is_being_purged(number, *file)) numbers.push_back(number);
  }
  if (numbers.empty()) return;
  is_deleting_files_ = true;
  deletions_.submit_work(
      [path = context_.path, numbers](io::Disk& disk) -> Result<> {
        for (const std::uint64_t number : numbers)
          TRY(remove_tree(disk, get_log_file_path(path, number)));
        Result<> synced = disk.sync_directory(get_checkpoint_log_path(path));
        return !synced && synced.error().code == ErrorCode::kNotFound ? Result<>() : synced;
      },
      [this, numbers] {
        is_deleting_files_ = false;
        for (const std::uint64_t number : numbers) files_.erase(number);
        schedule_compaction();
      });
}

std::optional<std::uint64_t> CheckpointLog::select_compacted_file() const {
  std::optional<std::uint64_t> emptiest_number;
  double min_utilization = 1;
  std::uint64_t total_size = 0;
  std::uint64_t total_live_size = 0;
  for (const auto& [number, file] : files_) {
    if (!file->has_movable_part() || !is_closed(number)) continue;
    if (is_being_purged(number, *file)) return number;
    // A short file counts as a whole one, which bounds the number of files.
    const std::uint64_t size = std::max(file->size, get_min_file_size());
    total_size += size;
    total_live_size += file->live_size;
    const double utilization = static_cast<double>(file->live_size) / static_cast<double>(size);
    if (utilization >= min_utilization) continue;
    min_utilization = utilization;
    emptiest_number = number;
  }
  return total_size > (2 * total_live_size) + get_min_file_size() ? emptiest_number : std::nullopt;
}

void CheckpointLog::move_parts(std::uint64_t number) {
  is_moving_parts_ = true;
  read_parts(number, &read_log_file, [this](Result<std::vector<QueuedPart>> parts) {
    if (!parts) return retry_timer_->start_timer(kReadRetryDelay);
    Task finish = [this] {
      is_moving_parts_ = false;
      schedule_compaction();
    };
    if (parts->empty()) return finish();
    hit_probe<"storage.checkpoint_log_compacted">();
    std::ranges::move(*parts, std::back_inserter(queue_));
    run_when_durable(std::move(finish));
    schedule_batch();
  });
}

void CheckpointLog::read_parts(std::uint64_t number, FileReader read_bytes,
                               Function<void(Result<std::vector<QueuedPart>>)> on_done) {
  using Contents = std::vector<std::optional<Buffer>>;
  const std::shared_ptr<LogFile> file = files_.at(number);
  std::vector<std::weak_ptr<LogPart>> parts;
  std::vector<PartLocation> locations;
  for (const std::weak_ptr<LogPart>& weak_part : file->parts) {
    const SharedPart part = weak_part.lock();
    if (!part || part->file != file || part->is_damaged) continue;
    parts.push_back(weak_part);
    locations.push_back({part->position, part->checksum});
  }
  const std::string path = get_log_file_path(context_.path, number);
  reads_->submit_job(
      [path, read_bytes, locations = std::move(locations)](io::Disk& disk) -> Result<Contents> {
        const Buffer bytes = TRY(read_bytes(disk, path));
        Contents contents(locations.size());
        std::ranges::transform(locations, contents.begin(),
                               std::bind_front(extract_content, bytes));
        return contents;
      },
      [this, path, file, parts = std::move(parts),
       on_done = std::move(on_done)](Result<Contents> contents) mutable {
        if (!contents) return on_done(tl::make_unexpected(contents.error()));
        std::vector<QueuedPart> intact_parts;
        std::size_t damaged_count = 0;
        for (std::size_t index = 0; index < parts.size(); ++index) {
          SharedPart part = parts[index].lock();
          if (!part || part->file != file) continue;
          if (std::optional<Buffer>& content = (*contents)[index]) {
            intact_parts.push_back({std::move(part), *std::move(content)});
          } else {
            ++damaged_count;
            part->is_damaged = file->has_damage = true;
          }
        }
        if (damaged_count > 0) {
          hit_probe<"storage.checkpoint_log_damaged">();
          ++context_.statistics.damaged_file_count;
          log_warning("event=file_damaged path={:?} part_count={}", path, damaged_count);
        }
        on_done(std::move(intact_parts));
      });
}

void CheckpointLog::scrub_next_file(Function<void(std::size_t)> on_done) {
  // Descending numbers end the pass however fast the log grows.
  const auto end = files_.lower_bound(std::exchange(scrub_end_number_, UINT64_MAX));
  if (end == files_.begin() || context_.is_stopped()) return on_done(0);
  const auto& [number, file] = *std::prev(end);
  scrub_end_number_ = number;
  read_parts(number, &read_file_for_scrub,
             [size = std::max(file->size, io::kBlockSize), on_done = std::move(on_done)](
                 const Result<std::vector<QueuedPart>>& /*parts*/) mutable { on_done(size); });
}

void CheckpointLog::purge_newer_files(FormatVersion level, Task on_done) {
  if (get_newest_version() <= level) return on_done();
  close_active_file();
  purges_.push_back({level, active_number_, std::move(on_done)});
  schedule_compaction();
}

void CheckpointLog::finish_purges() {
  const auto is_covered = [this](const LogFiles::value_type& item) {
    return is_being_purged(item.first, *item.second);
  };
  if (purges_.empty() || std::ranges::any_of(files_, is_covered)) return;
  hit_probe<"storage.checkpoint_log_purged">();
  Task on_done = std::move(purges_.front().on_done);
  purges_.pop_front();
  schedule_compaction();
  on_done();
}

FormatVersion CheckpointLog::get_newest_version() const {
  FormatVersion version;
  for (const auto& [number, file] : files_) version = std::max(version, file->newest_version);
  for (const QueuedPart& queued : batch_) version = std::max(version, queued.part->version);
  for (const QueuedPart& queued : queue_) version = std::max(version, queued.part->version);
  return version;
}

}  // namespace vrlog::storage
