#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "environment/file_content.h"
#include "environment/random.h"
#include "io/disk.h"

namespace vrlog::environment {

inline constexpr std::size_t kSectorSize = 512;

// What a power loss does to each unsynced write, size change and directory operation.
enum class PowerLossMode : std::uint8_t {
  // Keeps, drops or tears each independently. A torn sector is partly old or partly random.
  kTearBytes,
  // The same, but the bytes of a torn sector outside the written range can become random too.
  kTearWholeSector,
  // As kTearBytes, but each unsynced write persists with only its first byte wrong.
  kGarbleFirstByte,
  // The same, but each sector is written entirely or not at all.
  kTearSectors,
  // Each unsynced write persists, but its whole first sector becomes random.
  kGarbleFirstSector,
  // The same for one of its sectors, which is chosen for each write.
  kGarbleAnySector,
  kDropAll,
  kKeepAll,
};

// A file or directory: what processes see, what is durable, and the changes between the two.
class Inode {
 public:
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  Inode(bool is_directory, io::FileIdentity identity)
      : is_directory(is_directory), identity(identity) {}

  const FileContent& get_content() const { return content_; }
  // What a direct read returns.
  const FileContent& get_device_content() const {
    return device_content_ ? *device_content_ : content_;
  }
  const Entries& get_entries() const { return entries_; }

  void write_at(std::uint64_t position, Bytes bytes, bool is_durable);
  void set_size(std::uint64_t size);
  // Changes of two directories that share an outcome survive a power loss together or not at all.
  struct Outcome {
    // The source of a rename. Only a sync of the other directory makes that durable.
    const Inode* source_directory = nullptr;
    std::optional<bool> is_kept;
  };
  // Sets the entries in changes atomically. A null inode removes the name.
  void change_entries(Entries changes,
                      std::shared_ptr<Outcome> outcome = std::make_shared<Outcome>());
  void sync_changes();
  // As on Linux, the unsynced writes stay in the page cache, and no later sync stores them.
  // mode decides what the device has of them.
  void fail_sync(PowerLossMode mode, Random& random);

  // Decides the outcome of every unsynced change at or below this inode.
  void lose_power(PowerLossMode mode, Random& random);
  // Returns a durable copy of what processes see at and below this inode.
  std::shared_ptr<Inode> clone_tree() const;

  const bool is_directory;
  io::FileIdentity identity;
  bool is_linked = true;
  // Reads of these sectors fail until they are written.
  std::set<std::uint64_t> unreadable_sectors;
  // The leading bytes that take no space. A write into them does not allocate them again.
  std::uint64_t hole_size = 0;

 private:
  // Sets the file size to position if bytes is empty.
  struct FileChange {
    std::uint64_t position = 0;
    Buffer bytes;
    bool is_durable = false;
  };

  void decide_file_changes(PowerLossMode mode, Random& random);
  void persist_change(const FileChange& change);
  void persist_torn_write(const FileChange& change, PowerLossMode mode, Random& random);
  void garble_sector(std::uint64_t sector, Random& random);

  FileContent content_;
  // Set from a failed sync until the next power loss.
  std::optional<FileContent> device_content_;
  FileContent durable_content_;
  std::vector<FileChange> file_changes_;
  Entries entries_;
  Entries durable_entries_;
  std::vector<std::pair<Entries, std::shared_ptr<Outcome>>> directory_changes_;
};

}  // namespace vrlog::environment
