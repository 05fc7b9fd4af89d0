#include "node/process/overflow_check.h"

#include <cstring>

#include "io/linux/linux_event_loop.h"
#include "storage/wal_overflow_file.h"

namespace vrlog::node {

Result<> check_overflow_files(const NodeOptions& options, const BuildInfo& build) {
  constexpr const char* kFirstOverflowRelease = "1.5.0";
  if (::strverscmp(build.version.c_str(), kFirstOverflowRelease) >= 0) return {};
  for (const std::string& directory : options.list_data_directories()) {
    const std::optional<std::string> path =
        storage::find_overflow_file(io::get_linux_disk(), directory);
    if (!path) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "release {} does not read the entries in file={}; a running node deletes it "
                      "once its groups have a majority and its replicas have caught up",
                      build.version, *path);
  }
  return {};
}

}  // namespace vrlog::node
