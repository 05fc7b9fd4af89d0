#include "node/process/environment.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "base/log.h"
#include "base/log_output.h"
#include "io/linux/descriptor_budget.h"
#include "io/linux/host_resolver.h"
#include "io/linux/linux_file.h"
#include "node/config/stored_settings.h"
#include "node/process/disk_probe.h"
#include "node/process/mount_check.h"
#include "storage/data_directory.h"
#include "storage/files.h"

namespace vrlog::node {
namespace {

// Whether the log is a file that can stall while data_directory works.
bool is_log_on_other_file_system(const std::string& data_directory) {
  struct stat log{};
  struct stat data{};
  return ::fstat(STDERR_FILENO, &log) == 0 && S_ISREG(log.st_mode) &&
         ::stat(data_directory.c_str(), &data) == 0 && log.st_dev != data.st_dev;
}

Result<> fit_descriptor_limit(NodeConfig& config) {
  const std::uint64_t limit = io::raise_descriptor_limit();
  const std::size_t store_count =
      config.shard_count * config.options.list_data_directories().size();
  const std::uint64_t min_limit = 64 + (32 * (store_count + config.options.frontend_count));
  if (limit < min_limit) {
    return make_error(ErrorCode::kRefused,
                      "RLIMIT_NOFILE={} is below the minimum of {} for shard_count={} and "
                      "frontend_count={}; raise it",
                      limit, min_limit, config.shard_count, config.options.frontend_count);
  }
  // The other half is for the files that a job opens and closes.
  std::size_t& max_open_files = config.options.segments.max_open_files;
  max_open_files =
      std::min<std::size_t>(max_open_files, io::get_file_descriptor_reserve() / 2 / store_count);
  return {};
}

Result<> fit_file_size_limit(const NodeConfig& config) {
  // A write beyond the limit then fails, and counts as a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  rlimit limit{};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_FSIZE, &limit);
  if (limit.rlim_max >= config.options.storage.wal_size) return {};
  return make_error(ErrorCode::kRefused, "RLIMIT_FSIZE={} is below wal_size={}; remove the limit",
                    limit.rlim_max, config.options.storage.wal_size);
}

// A boot opens no segment, so it would not notice one that belongs to another user.
Result<> check_tree_access(const std::filesystem::path& directory, bool is_data_directory) {
  // A running predecessor can delete a file at any time, and the boot reports a missing directory.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::filesystem::path name = entry->path().filename();
    // The stem of a temporary file is the name of its target.
    if (is_data_directory && !storage::is_storage_name(name.native()) &&
        !name.stem().native().ends_with(storage::kNodeFileSuffix))
      continue;
    const bool is_directory = entry->is_directory(error);
    Result<> access = io::check_path_access(entry->path(), is_directory);
    if (!access && access.error().code == ErrorCode::kRefused) return access;
    if (is_directory) TRY(check_tree_access(entry->path(), false));
  }
  return {};
}

}  // namespace

void probe_data_directories(NodeOptions& options) {
  std::vector<std::string> paths = options.list_data_directories();
  for (const std::string& path : options.hung_directories) std::erase(paths, path);
  if (paths.size() < 2) return;
  for (const std::string& path : find_hung_directories(paths, options.disk_failure_timeout))
    options.hung_directories.push_back(path);
}

Result<> prepare_environment(NodeConfig& config) {
  NodeOptions& options = config.options;
  std::vector<std::string> paths = options.list_data_directories();
  const bool has_several_disks = paths.size() > 1;
  probe_data_directories(options);
  for (const std::string& path : options.hung_directories) std::erase(paths, path);
  // A boot with a failed disk never takes the node for a new one.
  if (options.hung_directories.empty()) TRY(check_optional_mounts(options));
  TRY(apply_directory_settings(config));
  if (config.shard_count < options.recommended_shard_count) {
    log_info("event=more_shards_recommended shard_count={} recommended_shard_count={}",
             config.shard_count, options.recommended_shard_count);
  }
  TRY(fit_descriptor_limit(config));
  TRY(fit_file_size_limit(config));
  if (std::ranges::any_of(paths, is_log_on_other_file_system)) start_log_thread();
  for (const std::string& path : paths) {
    if (std::error_code error; !std::filesystem::is_directory(path, error)) continue;
    if (Result<> access = io::check_path_access(path, true); access) {
      TRY(check_tree_access(path, true));
    } else if (!has_several_disks) {
      // Otherwise the boot continues without this directory, which may be a failed disk.
      return access;
    }
  }
  return {};
}

void prefetch_peer_addresses(const NodeOptions& options) {
  const control::ClusterMetadata metadata = read_stored_metadata(options);
  for (const auto& [id, node] : metadata.nodes) {
    if (io::resolve_address(node->peer_address, io::Resolution::kNumericOnly)) continue;
    io::get_host_resolver().start_lookup(node->peer_address, nullptr,
                                         [](const auto& /*addresses*/) {});
  }
}

void poll_environment() {
  flush_log_output();
  io::check_descriptor_budget();
}

}  // namespace vrlog::node
