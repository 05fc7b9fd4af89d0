#include "node/process/witness_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "io/linux/tmpfs_memory.h"

namespace vrlog::node {

// It is no setting, because a rollback to a release that lacks the key would be refused.
std::string get_witness_directory(uid_t user) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread changes the environment.
  const char* directory = std::getenv("VRLOG_WITNESS_DIRECTORY");
  return directory != nullptr ? directory : fmt::format("/dev/shm/vrlog-{}", user);
}

void discard_unused_witnesses(const std::string& data_directory) {
  struct stat status{};
  if (::stat(data_directory.c_str(), &status) != 0) return;
  for (const uid_t user : {status.st_uid, ::geteuid()})
    static_cast<void>(io::TmpfsMemory(get_witness_directory(user)).remove_regions(data_directory));
}

}  // namespace vrlog::node
