#include "environment/process_disk.h"

namespace vrlog::environment {
namespace {

using Kind = DiskOperationKind;

tl::unexpected<Error> make_not_found_error(std::string_view path) {
  return make_error(ErrorCode::kNotFound, "path={}: No such file or directory", path);
}

tl::unexpected<Error> make_no_space_error(std::string_view path) {
  return make_error(ErrorCode::kNoSpace, "path={}: No space left on device", path);
}

class SimulatedLock final : public io::DirectoryLock {
 public:
  SimulatedLock(const Process*& owner, const Process& process) : owner_(owner), process_(process) {
    owner_ = &process_;
  }
  ~SimulatedLock() override {
    if (owner_ == &process_) owner_ = nullptr;
  }

 private:
  const Process*& owner_;
  const Process& process_;
};

}  // namespace

class ProcessDisk::OpenFile final : public io::File {
 public:
  OpenFile(ProcessDisk& disk, std::shared_ptr<Inode> inode, std::string path,
           io::OpenOptions options)
      : disk_(disk), inode_(std::move(inode)), path_(std::move(path)), options_(options) {}

  Result<std::size_t> read_at(std::uint64_t position, MutableBytes output) override {
    check_alignment(position, output);
    TRY(disk_.begin_operation({Kind::kRead, path_, position, output.size()}));
    const auto sector = inode_->unreadable_sectors.lower_bound(position / kSectorSize);
    const std::uint64_t end = std::min(position + output.size(), inode_->get_content().get_size());
    if (sector != inode_->unreadable_sectors.end() && *sector * kSectorSize < end) {
      return make_error(ErrorCode::kIo, "path={} sector={}: Input/output error", path_, *sector);
    }
    return (options_.is_direct ? inode_->get_device_content() : inode_->get_content())
        .read_at(position, output);
  }

  Result<> write_at(std::uint64_t position, Bytes bytes) override {
    check_writable();
    check_alignment(position, bytes);
    TRY(disk_.check_alive(path_));
    const DiskFault fault =
        disk_.machine_.choose_disk_fault({Kind::kWrite, path_, position, bytes.size(), bytes});
    if (options_.is_synchronous) ++disk_.sync_count_;
    if (fault == DiskFault::kNone) return store_bytes(position, bytes, true);
    if (fault == DiskFault::kMisdirectedWrite) {
      return store_bytes(choose_misdirected_position(bytes.size()), bytes, true);
    }
    if (fault == DiskFault::kError || fault == DiskFault::kPowerLoss) {
      (void)store_bytes(position, bytes, false);
    }
    return disk_.apply_fault(fault, path_);
  }

  Result<> sync_data() override {
    if (Result<> result = disk_.begin_operation({Kind::kSyncData, path_}); !result) {
      if (disk_.process_.is_alive() && !options_.is_direct) {
        inode_->fail_sync(disk_.machine_.get_options().power_loss_mode,
                          disk_.machine_.get_scheduler().get_random());
      }
      return result;
    }
    ++disk_.sync_count_;
    inode_->sync_changes();
    return {};
  }

  // It can fail like a sync, and makes nothing durable.
  Result<> write_back(std::uint64_t position, std::uint64_t size) override {
    return disk_.begin_operation({Kind::kSyncData, path_, position, size});
  }

  Result<> set_size(std::uint64_t size) override {
    check_writable();
    TRY(disk_.begin_operation({Kind::kSetSize, path_, size}));
    if (!disk_.file_system_.reserve_size(*inode_, size)) return make_no_space_error(path_);
    inode_->set_size(size);
    return {};
  }

  Result<> deallocate_prefix(std::uint64_t size) override {
    check_writable();
    TRY(disk_.begin_operation({Kind::kSetSize, path_, inode_->get_content().get_size()}));
    disk_.file_system_.deallocate_prefix(*inode_, size);
    return {};
  }

  Result<std::uint64_t> measure_deallocated_prefix() override {
    return std::min<std::uint64_t>(inode_->hole_size, inode_->get_content().get_size());
  }

  Result<std::uint64_t> get_size() override { return inode_->get_content().get_size(); }
  Result<io::FileIdentity> get_identity() override { return inode_->identity; }
  bool is_unlinked() const override { return !inode_->is_linked; }

  // An incomplete write is unsynced even if the file is synchronous.
  Result<> store_bytes(std::uint64_t position, Bytes bytes, bool is_complete) {
    if (bytes.empty()) return {};
    const std::uint64_t size = std::max(inode_->get_content().get_size(), position + bytes.size());
    if (!disk_.file_system_.reserve_size(*inode_, size)) return make_no_space_error(path_);
    inode_->write_at(position, bytes, is_complete && options_.is_synchronous);
    return {};
  }

 private:
  void check_writable() const { CHECK(options_.is_writable, "path={} is read-only", path_); }

  void check_alignment(std::uint64_t position, Bytes bytes) const {
    const auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    CHECK(!options_.is_direct || (address | position | bytes.size()) % io::kBlockSize == 0,
          "unaligned direct I/O: path={} address={:#x} position={} length={}", path_, address,
          position, bytes.size());
  }

  std::uint64_t choose_misdirected_position(std::uint64_t length) const {
    const std::uint64_t max_position = std::max(inode_->get_content().get_size(), length) - length;
    Random& random = disk_.machine_.get_scheduler().get_random();
    return random.generate_between(0, max_position / io::kBlockSize) * io::kBlockSize;
  }

  ProcessDisk& disk_;
  std::shared_ptr<Inode> inode_;
  std::string path_;
  io::OpenOptions options_;
};

ProcessDisk::ProcessDisk(Process& process)
    : process_(process),
      machine_(process.get_machine()),
      file_system_(machine_.get_file_system()) {}

Result<> ProcessDisk::check_alive(std::string_view path) const {
  if (process_.is_alive()) return {};
  return make_error(ErrorCode::kIo, "path={}: the simulated process has crashed", path);
}

Result<> ProcessDisk::apply_fault(DiskFault fault, std::string_view path) {
  if (fault == DiskFault::kError) {
    return make_error(ErrorCode::kIo, "path={}: Input/output error", path);
  }
  if (fault == DiskFault::kNoSpace) return make_no_space_error(path);
  if (fault == DiskFault::kKill) process_.interrupt_process();
  if (fault == DiskFault::kPowerLoss) machine_.interrupt_power();
  return check_alive(path);
}

Result<> ProcessDisk::begin_operation(const DiskOperation& operation) {
  TRY(check_alive(operation.path));
  return apply_fault(machine_.choose_disk_fault(operation), operation.path);
}

Result<std::shared_ptr<Inode>> ProcessDisk::find_directory(const std::string& path) const {
  TRY(check_alive(path));
  std::shared_ptr<Inode> inode = file_system_.find_inode(path);
  if (!inode) return make_not_found_error(path);
  if (!inode->is_directory) return make_error(ErrorCode::kIo, "path={}: Not a directory", path);
  return inode;
}

Result<std::unique_ptr<io::File>> ProcessDisk::open_file(const std::string& path,
                                                         io::OpenOptions options) {
  TRY(check_alive(path));
  FileSystem::Location location = file_system_.find_location(path);
  if (!location.inode) {
    if (!location.directory || !options.should_create) return make_not_found_error(path);
    TRY(begin_operation({Kind::kCreate, path}));
    location.inode = file_system_.create_inode(location, false);
  }
  if (location.inode->is_directory) {
    return make_error(ErrorCode::kIo, "path={}: Is a directory", path);
  }
  return std::make_unique<OpenFile>(*this, location.inode, path, options);
}

Result<> ProcessDisk::rename_path(const std::string& from, const std::string& to) {
  const FileSystem::Location source = file_system_.find_location(from);
  const FileSystem::Location target = file_system_.find_location(to);
  if (!source.inode) return make_not_found_error(from);
  if (!target.directory) return make_not_found_error(to);
  TRY(begin_operation({Kind::kRename, to}));
  if (source.inode == target.inode) return {};
  if (target.inode) {
    if (target.inode->is_directory != source.inode->is_directory ||
        !target.inode->get_entries().empty()) {
      return make_error(ErrorCode::kIo, "path={} cannot replace path={}", from, to);
    }
    file_system_.release_inode(*target.inode);
  }
  if (source.directory == target.directory) {
    target.directory->change_entries({{source.name, nullptr}, {target.name, source.inode}});
  } else {
    const auto outcome = std::make_shared<Inode::Outcome>(source.directory.get());
    source.directory->change_entries({{source.name, nullptr}}, outcome);
    target.directory->change_entries({{target.name, source.inode}}, outcome);
  }
  return {};
}

Result<> ProcessDisk::exchange_paths(const std::string& first, const std::string& second) {
  const FileSystem::Location source = file_system_.find_location(first);
  const FileSystem::Location target = file_system_.find_location(second);
  if (!source.inode) return make_not_found_error(first);
  if (!target.inode) return make_not_found_error(second);
  TRY(begin_operation({Kind::kRename, second}));
  const auto outcome = std::make_shared<Inode::Outcome>(source.directory.get());
  source.directory->change_entries({{source.name, target.inode}}, outcome);
  target.directory->change_entries({{target.name, source.inode}}, outcome);
  return {};
}

Result<> ProcessDisk::remove_path(const std::string& path) {
  const FileSystem::Location location = file_system_.find_location(path);
  if (!location.inode) return make_not_found_error(path);
  if (!location.inode->get_entries().empty()) {
    return make_error(ErrorCode::kIo, "path={}: Directory not empty", path);
  }
  TRY(begin_operation({Kind::kRemove, path}));
  file_system_.release_inode(*location.inode);
  location.directory->change_entries({{location.name, nullptr}});
  return {};
}

Result<> ProcessDisk::create_directory(const std::string& path) {
  const FileSystem::Location location = file_system_.find_location(path);
  if (location.inode) return make_error(ErrorCode::kAlreadyExists, "path={}: File exists", path);
  if (!location.directory) return make_not_found_error(path);
  TRY(begin_operation({Kind::kCreate, path}));
  file_system_.create_inode(location, true);
  return {};
}

Result<> ProcessDisk::sync_directory(const std::string& path) {
  const std::shared_ptr<Inode> directory = TRY(find_directory(path));
  TRY(begin_operation({Kind::kSyncDirectory, path}));
  ++sync_count_;
  directory->sync_changes();
  return {};
}

Result<std::vector<std::string>> ProcessDisk::list_directory(const std::string& path) {
  const std::shared_ptr<Inode> directory = TRY(find_directory(path));
  std::vector<std::string> names;
  for (const auto& [name, inode] : directory->get_entries()) names.push_back(name);
  return names;
}

Result<std::unique_ptr<io::DirectoryLock>> ProcessDisk::lock_directory(const std::string& path) {
  const std::shared_ptr<Inode> directory = TRY(find_directory(path));
  const Process*& owner = machine_.get_lock_owners()[directory->identity.inode];
  if (owner != nullptr && owner->is_alive()) {
    return make_error(ErrorCode::kUnavailable, "path={} is locked by another process", path);
  }
  return std::make_unique<SimulatedLock>(owner, process_);
}

Result<io::DiskSpace> ProcessDisk::get_space(const std::string& path) {
  if (!file_system_.has_path(path)) return make_not_found_error(path);
  return file_system_.get_space(path);
}

std::uint64_t ProcessDisk::begin_write(std::shared_ptr<io::File> file, std::uint64_t position,
                                       Buffer bytes) {
  in_flight_writes_[next_write_id_] = {std::move(file), position, std::move(bytes)};
  return next_write_id_++;
}

Result<> ProcessDisk::finish_write(std::uint64_t write_id) {
  const InFlightWrite write = std::move(in_flight_writes_.at(write_id));
  in_flight_writes_.erase(write_id);
  return write.file->write_at(write.position, write.bytes);
}

void ProcessDisk::interrupt_writes() {
  // The kernel completes each write that a killed process had already submitted.
  const bool is_complete = machine_.is_powered();
  for (const auto& [write_id, write] : std::exchange(in_flight_writes_, {})) {
    if (is_complete && machine_.get_scheduler().get_random().generate_bool()) continue;
    (void)dynamic_cast<OpenFile&>(*write.file)
        .store_bytes(write.position, write.bytes, is_complete);
  }
}

}  // namespace vrlog::environment
