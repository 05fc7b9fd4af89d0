#include "node/process/witness_directory.h"

#include <fmt/format.h>

#include <cstdlib>

namespace vrlog::node {

// It is no setting, because a rollback to a release that lacks the key would be refused.
std::string get_witness_directory(uid_t user) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread changes the environment.
  const char* directory = std::getenv("VRLOG_WITNESS_DIRECTORY");
  return directory != nullptr ? directory : fmt::format("/dev/shm/vrlog-{}", user);
}

}  // namespace vrlog::node
