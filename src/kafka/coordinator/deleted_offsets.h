#pragma once

#include <string>

// Deleted offsets stay for a day in a hidden group of the same coordinator partition, which clients
// can only read. Ordinary commits fill it, so it needs no format version.
namespace vrlog::kafka {

inline constexpr std::string_view kDeletedCopyPrefix = "@deleted:";
inline constexpr std::uint32_t kDeletedCopyHours = 24;

inline std::string make_deleted_copy_id(const std::string& group_id) {
  return std::string(kDeletedCopyPrefix) + group_id;
}

inline bool is_deleted_copy(std::string_view group_id) {
  return group_id.starts_with(kDeletedCopyPrefix);
}

}  // namespace vrlog::kafka
