#include "cli/files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <sstream>

#include "io/linux/linux_event_loop.h"

namespace vrlog::cli {

Result<std::string> read_file(const Path& path, std::uintmax_t position) {
  std::ifstream input(path, std::ios::binary);
  if (position > 0) input.seekg(position);
  if (!input) {
    return make_error(ErrorCode::kIo, "cannot read {}: {}", path.string(), std::strerror(errno));
  }
  std::ostringstream content;
  content << input.rdbuf();
  return std::move(content).str();
}

Result<std::string> read_text_file(const Path& path) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  std::string text = TRY(read_file(path));
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

Result<> replace_file(const Path& path, std::string_view content, mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkstemp(temporary_path.data());
  Result<> result;
  if (descriptor < 0 || write(descriptor, content.data(), content.size()) != std::ssize(content) ||
      fchmod(descriptor, mode) != 0 || fsync(descriptor) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    result = make_error(ErrorCode::kIo, "cannot write {}: {}", path.string(), std::strerror(errno));
    unlink(temporary_path.c_str());
  }
  if (descriptor >= 0) close(descriptor);
  TRY(result);
  return io::get_linux_disk().sync_directory(absolute(path).parent_path());
}

}  // namespace vrlog::cli
