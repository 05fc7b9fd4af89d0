#include "node/process/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

namespace vrlog::node {
namespace {

struct ProbeState {
  std::mutex mutex;
  std::condition_variable has_changed;
  std::vector<std::string> pending_paths;
  bool has_working_disk = false;
};

void probe_directory(const std::string& path, const std::shared_ptr<ProbeState>& state) {
  const int descriptor = ::open(path.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  const bool is_working = descriptor >= 0 && ::fsync(descriptor) == 0;
  if (descriptor >= 0) ::close(descriptor);
  const std::scoped_lock lock(state->mutex);
  std::erase(state->pending_paths, path);
  state->has_working_disk |= is_working;
  state->has_changed.notify_one();
}

}  // namespace

std::vector<std::string> find_hung_directories(const std::vector<std::string>& paths,
                                               Duration timeout) {
  constexpr Duration kStep = 100ms;
  const auto state = std::make_shared<ProbeState>();
  state->pending_paths = paths;
  try {
    // A thread that waits for a hung disk cannot be joined.
    for (const std::string& path : paths) std::thread(probe_directory, path, state).detach();
  } catch (const std::system_error&) {
    return {};
  }
  std::unique_lock lock(state->mutex);
  // It counts steps, because a pause of the process must not look like a hung disk.
  while (timeout > Duration::zero() &&
         !state->has_changed.wait_for(lock, kStep, [&] { return state->pending_paths.empty(); })) {
    if (state->has_working_disk) timeout -= kStep;
  }
  return state->pending_paths;
}

}  // namespace vrlog::node
