#include "io/linux/file_writer.h"

#include <liburing.h>
#include <linux/aio_abi.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "io/linux/linux_file.h"

namespace vrlog::io {
namespace {

constexpr unsigned kQueueDepth = 16;

// Holds the writes that the kernel is performing.
class KernelWriter : public FileWriter {
 public:
  bool submit_write(FileWrite& write) final {
    auto* file = dynamic_cast<LinuxFile*>(write.file.get());
    auto* const slot = std::ranges::find(writes_, nullptr, &FileWrite::file);
    if (file == nullptr || slot == writes_.end() || !file->lock_until_writes_end()) return false;
    if (!submit_to_kernel(slot - writes_.begin(), file->get_descriptor(), write)) return false;
    *slot = std::move(write);
    return true;
  }

  virtual Result<> open_queue(Poller& poller) = 0;

 protected:
  virtual bool submit_to_kernel(std::size_t index, int descriptor, const FileWrite& write) = 0;

  // status is a byte count or a negated error number.
  void complete_write(std::size_t index, std::int64_t status) {
    FileWrite write = std::exchange(writes_.at(index), {});
    if (std::cmp_equal(status, write.bytes.size())) return write.on_done({});
    write.on_done(make_system_error("write", static_cast<LinuxFile&>(*write.file).get_path(),
                                    status < 0 ? static_cast<int>(-status) : EIO));
  }

 private:
  std::array<FileWrite, kQueueDepth> writes_;
};

class AioWriter final : public KernelWriter {
 public:
  ~AioWriter() override { ::syscall(SYS_io_destroy, context_); }

  Result<> open_queue(Poller& poller) override {
    if (::syscall(SYS_io_setup, kQueueDepth, &context_) != 0) {
      return make_system_error("set up", "kernel AIO");
    }
    event_ = TRY(own_descriptor(::eventfd(0, EFD_CLOEXEC), "create", "eventfd"));
    watch_ = poller.watch_descriptor(event_.get(), EPOLLIN | EPOLLET, [this] { reap_writes(); });
    return {};
  }

 private:
  bool submit_to_kernel(std::size_t index, int descriptor, const FileWrite& write) override {
    iocb request{.aio_data = index,
                 .aio_lio_opcode = IOCB_CMD_PWRITE,
                 .aio_fildes = static_cast<std::uint32_t>(descriptor),
                 .aio_buf = reinterpret_cast<std::uintptr_t>(write.bytes.data()),
                 .aio_nbytes = write.bytes.size(),
                 .aio_offset = static_cast<std::int64_t>(write.position),
                 .aio_flags = IOCB_FLAG_RESFD,
                 .aio_resfd = static_cast<std::uint32_t>(event_.get())};
    iocb* requests = &request;
    return ::syscall(SYS_io_submit, context_, 1, &requests) == 1;
  }

  void reap_writes() {
    std::array<io_event, kQueueDepth> events{};
    timespec timeout{};
    const long count =
        ::syscall(SYS_io_getevents, context_, 0, events.size(), events.data(), &timeout);
    CHECK(count >= 0, "io_getevents errno={}", errno);
    for (const io_event& event : std::span(events).first(count)) {
      complete_write(event.data, event.res);
    }
  }

  aio_context_t context_ = 0;
  Descriptor event_;
  std::unique_ptr<DescriptorWatch> watch_;
};

class UringWriter final : public KernelWriter {
 public:
  ~UringWriter() override {
    if (!watch_) return;
    watch_.reset();
    io_uring_cqe* completion = nullptr;
    while (::io_uring_wait_cqe_nr(&ring_, &completion, pending_count_) == -EINTR) {
    }
    ::io_uring_queue_exit(&ring_);
  }

  Result<> open_queue(Poller& poller) override {
    if (const int status = ::io_uring_queue_init(kQueueDepth, &ring_, 0); status != 0) {
      return make_system_error("set up", "io_uring", -status);
    }
    watch_ = poller.watch_descriptor(ring_.ring_fd, EPOLLIN, [this] { reap_writes(); });
    return {};
  }

 private:
  bool submit_to_kernel(std::size_t index, int descriptor, const FileWrite& write) override {
    // A refused request stays in the submission queue, so the ring is never entered again.
    if (has_failed_) return false;
    io_uring_sqe* request = ::io_uring_get_sqe(&ring_);
    ::io_uring_prep_write(request, descriptor, write.bytes.data(), write.bytes.size(),
                          write.position);
    ::io_uring_sqe_set_data64(request, index);
    has_failed_ = ::io_uring_submit(&ring_) != 1;
    if (!has_failed_) ++pending_count_;
    return !has_failed_;
  }

  void reap_writes() {
    io_uring_cqe* completion = nullptr;
    while (::io_uring_peek_cqe(&ring_, &completion) == 0) {
      const std::size_t index = completion->user_data;
      const int status = completion->res;
      ::io_uring_cqe_seen(&ring_, completion);
      --pending_count_;
      complete_write(index, status);
    }
  }

  io_uring ring_{};
  unsigned pending_count_ = 0;
  bool has_failed_ = false;
  std::unique_ptr<DescriptorWatch> watch_;
};

}  // namespace

Result<std::unique_ptr<FileWriter>> create_kernel_writer(WriteMethod method, Poller& poller) {
  std::unique_ptr<KernelWriter> writer;
  if (method == WriteMethod::kIoUring) {
    writer = std::make_unique<UringWriter>();
  } else {
    writer = std::make_unique<AioWriter>();
  }
  TRY(writer->open_queue(poller));
  return writer;
}

}  // namespace vrlog::io
