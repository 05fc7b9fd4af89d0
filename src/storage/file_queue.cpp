#include "storage/file_queue.h"

#include "base/probe.h"

namespace vrlog::storage {
namespace {

constexpr Duration kRetryDelay = 200ms;

}  // namespace

FileQueue::FileQueue(io::EventLoop& loop, Function<void(const Error&)> on_error)
    : on_error_(std::move(on_error)),
      queue_(loop.create_disk_queue(io::DiskPriority::kBackground)),
      retry_timer_(loop.create_timer([this] { start_next(); })) {}

void FileQueue::submit_work(Work work, Task on_done) {
  items_.push_back({std::make_shared<Work>(std::move(work)), std::move(on_done)});
  start_next();
}

void FileQueue::cancel_work() { items_.clear(); }

void FileQueue::start_next() {
  if (is_running_ || items_.empty()) return;
  is_running_ = true;
  const std::shared_ptr<Work> work = items_.front().work;
  queue_->submit_job([work](io::Disk& disk) { return (*work)(disk); },
                     [this, work](const Result<>& result) { handle_result(work.get(), result); });
}

void FileQueue::handle_result(const Work* work, const Result<>& result) {
  if (!result) {
    if (result.error().code == ErrorCode::kNoSpace) {
      hit_probe<"storage.write_waits_for_space">();
      is_running_ = false;
      retry_timer_->start_timer(kRetryDelay);
    }
    on_error_(result.error());
    return;
  }
  is_running_ = false;
  Task on_done;
  if (!items_.empty() && items_.front().work.get() == work) {
    on_done = std::move(items_.front().on_done);
    items_.pop_front();
  }
  start_next();
  if (on_done) on_done();
}

}  // namespace vrlog::storage
