#pragma once

#include <absl/strings/numbers.h>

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

// A copy that a later deletion has replaced is read as "@deleted:@deleted:<generation>:<group>".
// Generation 0 is the latest copy, and 1 the one before it.
struct CopyName {
  std::string_view group_id;
  std::uint32_t generation = 0;
};

inline std::string format_copy_id(CopyName name) {
  const std::string group_id(name.group_id);
  return make_deleted_copy_id(
      name.generation == 0
          ? group_id
          : make_deleted_copy_id(std::to_string(name.generation) + ":" + group_id));
}

// Requires is_deleted_copy(copy_id).
inline CopyName parse_copy_id(std::string_view copy_id) {
  copy_id.remove_prefix(kDeletedCopyPrefix.size());
  if (!is_deleted_copy(copy_id)) return {copy_id};
  const std::string_view suffix = copy_id.substr(kDeletedCopyPrefix.size());
  const std::size_t separator = suffix.find(':');
  std::uint32_t generation = 0;
  if (separator == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(suffix.substr(0, separator)), &generation))
    return {copy_id};
  return {suffix.substr(separator + 1), generation};
}

}  // namespace vrlog::kafka
