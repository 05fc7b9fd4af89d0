#include "storage/commit_hints.h"

#include <boost/endian/conversion.hpp>

#include "storage/files.h"

namespace vrlog::storage {
namespace {

constexpr const char* kFileSuffix = "/commits";
constexpr std::size_t kHintSize = 16;
constexpr std::size_t kChecksumPosition = 8;
constexpr Duration kWriteInterval = 500ms;

Result<> write_hint_file(io::Disk& disk, const std::string& directory, Bytes image,
                         bool is_name_durable) {
  const auto file =
      TRY(disk.open_file(directory + kFileSuffix, {.is_writable = true, .should_create = true}));
  TRY(file->write_at(0, image));
  TRY(file->sync_data());
  return is_name_durable ? Result<>() : disk.sync_directory(directory);
}

}  // namespace

Result<Buffer> read_commit_hints(io::Disk& disk, const std::string& shard_path,
                                 ReadErrors& errors) {
  return read_file_from_device(disk, shard_path + kFileSuffix, errors);
}

CommitHints::CommitHints(io::EventLoop& loop, std::string shard_path, Bytes content)
    : directory_(std::move(shard_path)),
      image_(content.begin(), content.end()),
      timer_(loop.create_timer([this] { start_write(); })),
      queue_(loop.create_disk_queue(io::DiskPriority::kBackground)) {}

format::EntryId CommitHints::get_hint(std::uint32_t slot_index) const {
  const std::size_t position = slot_index * kHintSize;
  if (position + kHintSize > image_.size()) return {};
  return {
      .op = Op{boost::endian::load_little_u64(&image_[position])},
      .checksum = Checksum{boost::endian::load_little_u64(&image_[position + kChecksumPosition])}};
}

void CommitHints::set_hint(std::uint32_t slot_index, format::EntryId id) {
  const std::size_t position = slot_index * kHintSize;
  if (position + kHintSize > image_.size()) image_.resize(position + kHintSize);
  boost::endian::store_little_u64(&image_[position], id.op.value);
  boost::endian::store_little_u64(&image_[position + kChecksumPosition], id.checksum.value);
  if (!std::exchange(is_dirty_, true) && !is_writing_ && timer_)
    timer_->start_timer(kWriteInterval);
}

Result<> CommitHints::write_hints(io::Disk& disk) const {
  return write_hint_file(disk, directory_, image_, false);
}

void CommitHints::stop_writing(Task on_stopped) {
  timer_.reset();
  if (!is_writing_) return on_stopped();
  on_stopped_ = std::move(on_stopped);
}

void CommitHints::start_write() {
  is_dirty_ = false;
  is_writing_ = true;
  queue_->submit_job(
      [directory = directory_, image = image_,
       is_name_durable = std::exchange(is_name_durable_, true)](io::Disk& disk) -> Result<> {
        return write_hint_file(disk, directory, image, is_name_durable);
      },
      [this](const Result<>& /*result*/) { handle_write_done(); });
}

void CommitHints::handle_write_done() {
  is_writing_ = false;
  if (!timer_) return std::exchange(on_stopped_, nullptr)();
  if (is_dirty_) timer_->start_timer(kWriteInterval);
}

}  // namespace vrlog::storage
