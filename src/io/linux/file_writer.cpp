#include "io/linux/file_writer.h"

#include <liburing.h>
#include <sys/epoll.h>

#include <array>

#include "base/log.h"
#include "io/linux/linux_file.h"

namespace vrlog::io {
namespace {

constexpr unsigned kQueueDepth = 16;

class UringWriter final : public FileWriter {
 public:
  explicit UringWriter(Function<void(FileWrite)> on_incomplete)
      : on_incomplete_(std::move(on_incomplete)) {}

  ~UringWriter() override {
    if (!watch_) return;
    watch_.reset();
    const auto pending_count = kQueueDepth - std::ranges::count(writes_, nullptr, &FileWrite::file);
    io_uring_cqe* completion = nullptr;
    while (::io_uring_wait_cqe_nr(&ring_, &completion, pending_count) == -EINTR) {
    }
    ::io_uring_queue_exit(&ring_);
  }

  Result<> open_queue(Poller& poller) {
    const int status = ::io_uring_queue_init(kQueueDepth, &ring_, 0);
    if (status == -ENOMEM)
      return make_error(ErrorCode::kNoSpace, "io_uring cannot lock memory; raise RLIMIT_MEMLOCK");
    if (status != 0) return make_system_error("set up", "io_uring", -status);
    // The default depends on the cores, and hung writes could then occupy all kernel workers.
    std::array<unsigned, 2> max_worker_counts{kQueueDepth, 0};
    ::io_uring_register_iowq_max_workers(&ring_, max_worker_counts.data());
    watch_ = poller.watch_descriptor(ring_.ring_fd, EPOLLIN, [this] { reap_writes(); });
    return {};
  }

  bool submit_write(FileWrite& write) override {
    auto* file = dynamic_cast<LinuxFile*>(write.file.get());
    auto* const slot = std::ranges::find(writes_, nullptr, &FileWrite::file);
    if (has_failed_ || file == nullptr || slot == writes_.end() || !file->lock_until_writes_end()) {
      return false;
    }
    io_uring_sqe* request = ::io_uring_get_sqe(&ring_);
    ::io_uring_prep_write(request, file->get_descriptor(), write.bytes.data(), write.bytes.size(),
                          write.position);
    ::io_uring_sqe_set_data64(request, slot - writes_.begin());
    // A refused request stays in the submission queue, so nothing is ever submitted again.
    has_failed_ = ::io_uring_submit(&ring_) != 1;
    if (!has_failed_) *slot = std::move(write);
    return !has_failed_;
  }

 private:
  void reap_writes() {
    io_uring_cqe* completion = nullptr;
    while (::io_uring_peek_cqe(&ring_, &completion) == 0) {
      FileWrite write = std::exchange(writes_.at(completion->user_data), {});
      // A byte count or a negated error number.
      const int status = completion->res;
      ::io_uring_cqe_seen(&ring_, completion);
      if (std::cmp_equal(status, write.bytes.size())) {
        write.on_done({});
      } else if (status >= 0 || status == -EAGAIN || status == -ECANCELED || status == -EINTR ||
                 status == -ENOMEM) {
        on_incomplete_(std::move(write));
      } else if (status == -EINVAL || status == -EOPNOTSUPP || status == -EACCES ||
                 status == -EPERM) {
        // Linux before 5.6 lacks the opcode, and a security module can deny it. An error of the
        // file itself recurs in the repeated write.
        if (!std::exchange(has_failed_, true)) {
          log_warning("event=writer_threads_selected reason={:?}",
                      make_system_error("write with", "io_uring", -status).value().message);
        }
        on_incomplete_(std::move(write));
      } else {
        write.on_done(
            make_system_error("write", static_cast<LinuxFile&>(*write.file).get_path(), -status));
      }
    }
  }

  Function<void(FileWrite)> on_incomplete_;
  io_uring ring_{};
  bool has_failed_ = false;
  std::array<FileWrite, kQueueDepth> writes_;
  std::unique_ptr<DescriptorWatch> watch_;
};

}  // namespace

Result<std::unique_ptr<FileWriter>> create_uring_writer(Poller& poller,
                                                        Function<void(FileWrite)> on_incomplete) {
  auto writer = std::make_unique<UringWriter>(std::move(on_incomplete));
  TRY(writer->open_queue(poller));
  return writer;
}

}  // namespace vrlog::io
