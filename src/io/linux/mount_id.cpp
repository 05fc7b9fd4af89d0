#include "io/linux/mount_id.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <bit>
#include <filesystem>

#include "base/buffer.h"
#include "base/checksum.h"

namespace vrlog::io {
namespace {

// STATX_MNT_ID_UNIQUE, since Linux 6.8. The kernel reuses the values of STATX_MNT_ID.
constexpr unsigned kUniqueMountIdMask = 0x4000;
// Others, such as ZFS and NFS, may roll back while they are mounted.
constexpr std::array<std::int64_t, 5> kSupportedTypes{
    EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC};

// ext4 and XFS create a sysfs directory, with a new inode number, whenever they open a device. All
// bind mounts and mount namespaces share it, so it outlasts a container or a systemd sandbox.
std::optional<std::uint64_t> find_sysfs_inode(const struct statx& status) {
  std::error_code error;
  const std::filesystem::path device = std::filesystem::read_symlink(
      fmt::format("/sys/dev/block/{}:{}", status.stx_dev_major, status.stx_dev_minor), error);
  if (error) return std::nullopt;
  for (const char* parent : {"/sys/fs/ext4", "/sys/fs/xfs"}) {
    struct stat directory{};
    if (::stat((parent / device.filename()).c_str(), &directory) == 0) return directory.st_ino;
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::uint64_t> find_mount_id(const std::string& path) {
  struct statx status{};
  struct statfs file_system{};
  if (::statx(AT_FDCWD, path.c_str(), 0, kUniqueMountIdMask, &status) != 0 ||
      ::statfs(path.c_str(), &file_system) != 0 ||
      std::ranges::count(kSupportedTypes, file_system.f_type) == 0) {
    return std::nullopt;
  }
  if (const auto inode = find_sysfs_inode(status)) return inode;
  if ((status.stx_mask & kUniqueMountIdMask) == 0) return std::nullopt;
  // f_fsid differs between a btrfs subvolume and a snapshot that replaces it in the same mount.
  const std::string text =
      fmt::format("{}-{}", status.stx_mnt_id, std::bit_cast<std::uint64_t>(file_system.f_fsid));
  return compute_checksum(to_bytes(text)).value;
}

}  // namespace vrlog::io
