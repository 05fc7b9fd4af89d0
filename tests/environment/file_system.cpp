#include "environment/file_system.h"

#include "base/checksum.h"

namespace vrlog::environment {
namespace {

using InodeVisitor = absl::FunctionRef<void(const std::string& path, Inode& inode)>;

void visit_tree(const Inode& directory, const std::string& path, InodeVisitor visitor) {
  for (const auto& [name, inode] : directory.get_entries()) {
    const std::string child_path = fmt::format("{}/{}", path, name);
    visitor(child_path, *inode);
    visit_tree(*inode, child_path, visitor);
  }
}

Buffer read_content(const Inode& file) {
  const std::size_t size = file.get_content().get_size();
  BufferBuilder builder(size);
  file.get_content().read_at(0, {builder.extend(size), size});
  return builder.finish();
}

}  // namespace

FileSystem::FileSystem(Random& random)
    : random_(random), root_(std::make_shared<Inode>(true, io::FileIdentity{})) {}

std::shared_ptr<Inode> FileSystem::find_inode(std::string_view path) const {
  const std::shared_ptr<Inode>* inode = &root_;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    if (name.empty() || name == ".") continue;
    const Inode::Entries& entries = (*inode)->get_entries();
    const auto entry = entries.find(name);
    if (entry == entries.end()) return nullptr;
    inode = &entry->second;
  }
  return *inode;
}

FileSystem::Location FileSystem::find_location(std::string_view path) const {
  while (path.ends_with('/')) path.remove_suffix(1);
  const std::size_t name_position = path.rfind('/') + 1;
  std::shared_ptr<Inode> directory = find_inode(path.substr(0, name_position));
  if (!directory || !directory->is_directory) return {};
  return {std::move(directory), std::string(path.substr(name_position)), find_inode(path)};
}

Inode& FileSystem::get_inode(std::string_view path) const {
  const std::shared_ptr<Inode> inode = find_inode(path);
  CHECK(inode, "path={} does not exist", path);
  return *inode;
}

io::FileIdentity FileSystem::generate_identity() {
  return {random_.generate_bits(), static_cast<std::int64_t>(random_.generate_bits() >> 2U)};
}

std::shared_ptr<Inode> FileSystem::create_inode(const Location& location, bool is_directory) {
  auto inode = std::make_shared<Inode>(is_directory, generate_identity());
  location.directory->change_entries({{location.name, inode}});
  return inode;
}

void FileSystem::release_inode(Inode& inode) {
  reserve_size(inode, 0);
  inode.is_linked = false;
}

bool FileSystem::reserve_size(const Inode& file, std::uint64_t size) {
  if (!file.is_linked) return true;
  const std::uint64_t old_size = file.get_content().get_size();
  if (size > old_size + get_space().available_bytes) return false;
  used_bytes_ = used_bytes_ - old_size + size;
  return true;
}

void FileSystem::deallocate_prefix(Inode& file, std::uint64_t size) {
  file.write_at(0, std::vector<std::uint8_t>(size), false);
  file.hole_size = std::max(file.hole_size, size);
  has_holes_ = true;
}

std::uint64_t FileSystem::sum_hole_sizes() const {
  if (!has_holes_) return 0;
  std::uint64_t size = 0;
  visit_tree(*root_, "", [&](const std::string&, const Inode& inode) {
    size += std::min(inode.hole_size, inode.get_content().get_size());
  });
  return size;
}

io::DiskSpace FileSystem::get_space(std::string_view path) const {
  if (subtree_limit_ && path.starts_with(subtree_limit_->first)) {
    const auto& [directory, capacity_bytes] = *subtree_limit_;
    std::uint64_t used_bytes = 0;
    visit_tree(get_inode(directory), "", [&](const std::string&, const Inode& inode) {
      used_bytes += inode.get_content().get_size();
    });
    return {capacity_bytes, capacity_bytes - std::min(capacity_bytes, used_bytes)};
  }
  const auto& [prefix, limit] = reported_space_limit_;
  return {capacity_bytes_, std::min(capacity_bytes_ - std::min(capacity_bytes_, get_used_bytes()),
                                    path.starts_with(prefix) ? limit : UINT64_MAX)};
}

void FileSystem::recount_used_bytes() {
  used_bytes_ = 0;
  visit_tree(*root_, "", [&](const std::string&, const Inode& inode) {
    used_bytes_ += inode.get_content().get_size();
  });
}

void FileSystem::lose_power(PowerLossMode mode) {
  root_->lose_power(mode, random_);
  recount_used_bytes();
}

std::vector<std::string> FileSystem::list_files() const {
  std::vector<std::string> paths;
  visit_tree(*root_, "", [&](const std::string& path, const Inode& inode) {
    if (!inode.is_directory) paths.push_back(path);
  });
  return paths;
}

std::uint64_t FileSystem::get_file_size(std::string_view path) const {
  return get_inode(path).get_content().get_size();
}

Buffer FileSystem::read_file(std::string_view path) const { return read_content(get_inode(path)); }

Checksum FileSystem::compute_content_checksum() const {
  Checksum checksum;
  visit_tree(*root_, "", [&](const std::string& path, const Inode& inode) {
    checksum = compute_checksum(read_content(inode), compute_checksum(to_bytes(path), checksum));
  });
  return checksum;
}

void FileSystem::create_directories(std::string_view path) {
  for (std::size_t end = 0; end != std::string_view::npos;) {
    end = path.find('/', end + 1);
    const Location location = find_location(path.substr(0, end));
    if (location.inode) continue;
    CHECK(location.directory, "a parent of path={} is a file", path);
    create_inode(location, true);
    location.directory->sync_changes();
  }
}

void FileSystem::overwrite_bytes(std::string_view path, std::uint64_t position, Bytes bytes) {
  get_inode(path).write_at(position, bytes, true);
  recount_used_bytes();
}

void FileSystem::flip_bit(std::string_view path, std::uint64_t position, unsigned bit_index) {
  Inode& file = get_inode(path);
  std::uint8_t byte = 0;
  CHECK(file.get_content().read_at(position, {&byte, 1}) == 1,
        "position={} is past the end of path={}", position, path);
  byte ^= 1U << bit_index;
  file.write_at(position, {&byte, 1}, true);
}

void FileSystem::truncate_file(std::string_view path, std::uint64_t size) {
  Inode& file = get_inode(path);
  file.set_size(size);
  file.sync_changes();
  recount_used_bytes();
}

void FileSystem::mark_unreadable(std::string_view path, std::uint64_t position) {
  get_inode(path).unreadable_sectors.insert(position / kSectorSize);
}

void FileSystem::remove_tree(std::string_view path) {
  const Location location = find_location(path);
  CHECK(location.inode, "path={} does not exist", path);
  location.directory->change_entries({{location.name, nullptr}});
  location.directory->sync_changes();
  recount_used_bytes();
}

void FileSystem::wipe_directory(const std::string& path) {
  const Inode::Entries& entries = get_inode(path).get_entries();
  while (!entries.empty()) remove_tree(path + "/" + entries.begin()->first);
}

void FileSystem::restore_directory(const DiskImage& image, const std::string& path,
                                   RestoreLevel level) {
  FileSystem source(random_);
  source.restore_image(image, level);
  const Location location = source.find_location(path);
  root_->change_entries({{location.name, location.inode}});
  root_->sync_changes();
  recount_used_bytes();
}

void FileSystem::restore_image(const DiskImage& image, RestoreLevel level) {
  root_ = image->clone_tree();
  if (level == RestoreLevel::kFile) {
    visit_tree(*root_, "",
               [&](const std::string&, Inode& inode) { inode.identity = generate_identity(); });
  }
  recount_used_bytes();
}

}  // namespace vrlog::environment
