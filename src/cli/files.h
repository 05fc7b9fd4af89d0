#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace vrlog::cli {

using Path = std::filesystem::path;

inline constexpr mode_t kPublicMode = 0644;
inline constexpr mode_t kPrivateMode = 0600;

// Returns the content from position to the end.
Result<std::string> read_file(const Path& path, std::uintmax_t position = 0);
// Returns the content without a leading UTF-8 byte-order mark.
Result<std::string> read_text_file(const Path& path);

// Replaces path atomically with a synced file that never had permissions beyond mode.
Result<> replace_file(const Path& path, std::string_view content, mode_t mode = kPublicMode);

}  // namespace vrlog::cli
