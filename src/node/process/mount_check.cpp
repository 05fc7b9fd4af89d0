#include "node/process/mount_check.h"

#include <mntent.h>
#include <sys/stat.h>

#include <filesystem>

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

std::vector<std::string> list_missing_mounts() {
  std::vector<std::string> mount_points;
  FILE* table = ::setmntent(kMountTablePath, "r");
  if (table == nullptr) return mount_points;
  mntent entry{};
  std::array<char, 8192> line{};
  while (::getmntent_r(table, &entry, line.data(), line.size()) != nullptr) {
    if (::hasmntopt(&entry, "nofail") == nullptr || ::hasmntopt(&entry, "bind") != nullptr)
      continue;
    std::error_code error;
    const std::filesystem::path mount_point = std::filesystem::canonical(entry.mnt_dir, error);
    if (!error && is_on_parent_device(mount_point)) mount_points.push_back(mount_point);
  }
  ::endmntent(table);
  return mount_points;
}

}  // namespace

Result<> check_optional_mounts(const NodeOptions& options) {
  const std::vector<std::string> paths = options.list_data_directories();
  for (const std::string& path : paths) {
    const auto record =
        storage::read_node_record(io::get_linux_disk(), make_inspection_options(options, path));
    if (!record || *record) return {};
  }
  for (const std::string& mount_point : list_missing_mounts()) {
    for (const std::string& path : paths) {
      std::error_code error;
      if (!(std::filesystem::canonical(path, error).string() + '/').starts_with(mount_point + '/'))
        continue;
      return make_error(ErrorCode::kUnavailable,
                        "data_directory={} is empty, and {} is not mounted; mount it, or remove it "
                        "from {} if the node is new or its disk is gone",
                        path, mount_point, kMountTablePath);
    }
  }
  return {};
}

}  // namespace vrlog::node
