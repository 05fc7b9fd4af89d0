#include "node/process/overflow_check.h"

#include <cstring>

#include "io/linux/linux_event_loop.h"
#include "storage/wal_overflow_file.h"

namespace vrlog::node {

Result<> check_overflow_files(const NodeOptions& options, const BuildInfo& build) {
  constexpr const char* kFirstOverflowRelease = "1.5.0";
  if (::strverscmp(build.version.c_str(), kFirstOverflowRelease) >= 0) return {};
  for (const std::string& directory : options.list_data_directories()) {
    if (storage::has_overflow_marker(io::get_linux_disk(), directory))
      return make_overflow_error(build);
  }
  return {};
}

bool is_overflow_error(const Error& error) {
  return error.message.find(storage::kOverflowMarkerPrefix) != std::string::npos;
}

tl::unexpected<Error> make_overflow_error(const BuildInfo& build) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "release {} does not read the entries in overflow files, and a data directory "
                    "has their marker={}*; a running node deletes them once its groups have a "
                    "majority and its replicas have caught up",
                    build.version, storage::kOverflowMarkerPrefix);
}

}  // namespace vrlog::node
