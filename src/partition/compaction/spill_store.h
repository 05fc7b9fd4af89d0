#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/function.h"
#include "base/ids.h"
#include "io/disk.h"

namespace vrlog::partition {

// Collects items in numbered buckets, and moves them to a file whenever they exceed a memory limit.
// The functions that take a Disk block.
class SpillStore {
 public:
  // Fails unless the given number of bytes may be written.
  using SpaceCheck = std::function<Result<>(io::Disk&, std::uint64_t)>;

  SpillStore(std::unique_ptr<io::File> file, SpaceCheck check_space, std::size_t memory_size)
      : file_(std::move(file)), check_space_(std::move(check_space)), memory_size_(memory_size) {}

  // Adds the item that head and tail form together.
  Result<> add_item(io::Disk& disk, std::size_t bucket_index, Bytes head, Bytes tail = {});
  // Passes the items of a bucket to visitor, several whole ones at a time, until it returns false.
  Result<> visit_bucket(std::size_t bucket_index, absl::FunctionRef<bool(Bytes)> visitor);
  Result<> clear_buckets();

 private:
  struct Chunk {
    std::uint64_t position = 0;
    std::size_t size = 0;
    Checksum checksum;
  };
  struct Bucket {
    std::vector<Chunk> chunks;
    std::vector<std::uint8_t> items;
  };

  Result<> write_buckets(io::Disk& disk);

  std::unique_ptr<io::File> file_;
  SpaceCheck check_space_;
  std::size_t memory_size_;
  std::vector<Bucket> buckets_;
  // The capacity of all Bucket::items.
  std::size_t used_size_ = 0;
  std::uint64_t file_size_ = 0;
};

}  // namespace vrlog::partition
