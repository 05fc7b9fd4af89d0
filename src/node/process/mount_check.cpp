#include "node/process/mount_check.h"

#include <mntent.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <optional>

#include "io/linux/linux_event_loop.h"
#include "node/process/preflight.h"
#include "storage/data_directory.h"

namespace vrlog::node {
namespace {

constexpr const char* kMountTablePath = "/etc/fstab";

// A sandbox can have a bind mount at mount_point, so only the device shows the difference.
bool is_on_parent_device(const std::filesystem::path& mount_point) {
  struct stat status{};
  struct stat parent_status{};
  return mount_point.has_relative_path() && ::stat(mount_point.c_str(), &status) == 0 &&
         ::stat(mount_point.parent_path().c_str(), &parent_status) == 0 &&
         status.st_dev == parent_status.st_dev;
}

struct OptionalMount {
  std::filesystem::path mount_point;
  // Empty unless it is a bind mount.
  std::filesystem::path bind_source;
};

// Returns the entries of kMountTablePath that the machine can boot without.
std::vector<OptionalMount> list_optional_mounts() {
  std::vector<OptionalMount> mounts;
  FILE* table = ::setmntent(kMountTablePath, "r");
  if (table == nullptr) return mounts;
  mntent entry{};
  std::array<char, 8192> line{};
  const auto has_option = [&](const char* name) { return ::hasmntopt(&entry, name) != nullptr; };
  while (::getmntent_r(table, &entry, line.data(), line.size()) != nullptr) {
    std::error_code error;
    const std::filesystem::path mount_point = std::filesystem::canonical(entry.mnt_dir, error);
    if (error || (!has_option("nofail") && !has_option("noauto"))) continue;
    mounts.push_back(
        {mount_point, has_option("bind") || has_option("rbind") ? entry.mnt_fsname : ""});
  }
  ::endmntent(table);
  return mounts;
}

bool is_missing(const OptionalMount& mount) {
  if (mount.bind_source.empty()) return is_on_parent_device(mount.mount_point);
  std::error_code error;
  // A source that this user cannot reach shows nothing.
  return !std::filesystem::equivalent(mount.bind_source, mount.mount_point, error) &&
         error != std::errc::permission_denied;
}

// Returns a mount point that path needs, also through the source of a bind mount.
std::optional<std::string> find_missing_mount(const std::filesystem::path& path,
                                              std::vector<OptionalMount> mounts) {
  std::error_code error;
  const std::string directory = std::filesystem::canonical(path, error).string() + '/';
  while (true) {
    const auto found = std::ranges::find_if(mounts, [&](const OptionalMount& mount) {
      return directory.starts_with(mount.mount_point.string() + '/');
    });
    if (found == mounts.end()) return std::nullopt;
    const OptionalMount mount = std::move(*found);
    mounts.erase(found);
    if (is_missing(mount)) return mount.mount_point;
    if (mount.bind_source.empty()) continue;
    if (auto mount_point = find_missing_mount(mount.bind_source, mounts)) return mount_point;
  }
}

}  // namespace

Result<> check_optional_mounts(const NodeOptions& options) {
  const std::vector<std::string> paths = options.list_data_directories();
  for (const std::string& path : paths) {
    const auto record =
        storage::read_node_record(io::get_linux_disk(), make_inspection_options(options, path));
    if (!record || *record) return {};
  }
  const std::vector<OptionalMount> mounts = list_optional_mounts();
  for (const std::string& path : paths) {
    if (const std::optional<std::string> mount_point = find_missing_mount(path, mounts)) {
      return make_error(ErrorCode::kUnavailable,
                        "data_directory={} is empty, and {} is not mounted; mount it, or remove it "
                        "from {} if the node is new or its disk is gone",
                        path, *mount_point, kMountTablePath);
    }
  }
  return {};
}

}  // namespace vrlog::node
