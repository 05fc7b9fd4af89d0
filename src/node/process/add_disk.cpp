#include <filesystem>

#include "node/process/preflight.h"
#include "node/process/upgrade_node.h"
#include "storage/volume_set.h"

namespace vrlog::node {
namespace {

Result<std::string> find_listed_path(const NodeOptions& options, const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_directory(path, error))
    return make_error(ErrorCode::kNotFound, "{} is not a directory; mount the disk first", path);
  for (const std::string& listed_path : options.data_directories) {
    if (std::filesystem::equivalent(listed_path, path, error)) return listed_path;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is not in data_directories; add it to the configuration first", path);
}

// If every directory were empty, the node would boot as a new one.
Result<> check_node_has_data(const NodeOptions& options) {
  for (const std::string& path : options.data_directories) {
    const auto record =
        storage::read_node_record(io::get_linux_disk(), make_inspection_options(options, path));
    if (record && *record) return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "none of data_directories has the data of node_id={}; keep its present "
                    "directories in the list",
                    options.node_id);
}

}  // namespace

Result<UpgradeOutcome> add_disk(const ConfigSource& source, const std::string& path,
                                const UpgradeOptions& options,
                                Function<void(const std::string&)> on_progress) {
  const NodeConfig config = TRY(load_config(source));
  const std::string directory = TRY(find_listed_path(config.options, path));
  TRY(check_node_has_data(config.options));
  io::Disk& disk = io::get_linux_disk();
  const Result<> allowed = storage::allow_formatting(disk, directory);
  if (!allowed && allowed.error().code != ErrorCode::kAlreadyExists)
    return tl::make_unexpected(allowed.error());
  Result<UpgradeOutcome> outcome = upgrade_node(source, options, std::move(on_progress));
  if (outcome && !outcome->was_running) return outcome;
  // The node locks each directory that it uses.
  const auto lock = disk.lock_directory(directory);
  if (!lock && lock.error().code == ErrorCode::kUnavailable) return outcome;
  if (allowed) std::ignore = storage::forbid_formatting(disk, directory);
  if (!outcome) return outcome;
  return make_error(ErrorCode::kFailedPrecondition,
                    "the node runs without {}; `vrlog node status` gives the reason", directory);
}

}  // namespace vrlog::node
