#pragma once

#include "io/linux/poller.h"

namespace vrlog::io {

class WorkerPool;

struct FileWrite {
  std::shared_ptr<File> file;
  std::uint64_t position = 0;
  Buffer bytes;
  Function<void(Result<>)> on_done;
  // Performs the write if the kernel does not accept it.
  WorkerPool* pool = nullptr;
};

// Performs the writes of EventLoop::start_write. Its destructor waits for those in progress.
class FileWriter {
 public:
  virtual ~FileWriter() = default;

  // Returns false, and leaves write unchanged, if the kernel does not accept it.
  virtual bool submit_write(FileWrite& write) = 0;
};

// Fails if the kernel or a seccomp filter refuses io_uring, with kNoSpace for lack of memory.
// on_incomplete receives each write that was short, or for which the kernel had no thread or
// memory.
Result<std::unique_ptr<FileWriter>> create_uring_writer(Poller& poller,
                                                        Function<void(FileWrite)> on_incomplete);

}  // namespace vrlog::io
