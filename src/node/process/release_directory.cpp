#include "node/process/release_directory.h"

#include <filesystem>

#include "control/roll_order.h"
#include "node/process/supervision.h"

namespace vrlog::node {
namespace {

using Path = std::filesystem::path;

constexpr const char* kPackageReleaseDirectory = "/usr/lib/vrlog/releases";

Path get_release_directory(const ConfigSource& source, const NodeConfig& config) {
  if (!config.release_directory.empty()) return config.release_directory;
  if (source.path.empty()) return kPackageReleaseDirectory;
  const Path local_directory = Path(source.path).parent_path() / "releases";
  std::error_code error;
  const Path target = std::filesystem::canonical(local_directory, error);
  return error ? kPackageReleaseDirectory : target;
}

Result<std::string> resolve_binary(const Path& path, std::string_view description) {
  std::error_code error;
  const Path binary = std::filesystem::canonical(path, error);
  if (!error) return binary.string();
  return make_error(ErrorCode::kNotFound, "{}: {}: {}", description, path.string(),
                    error.message());
}

Result<std::string> get_previous_link(const NodeConfig& config) {
  if (!config.binary_link.empty()) return config.binary_link + ".previous";
  return make_error(ErrorCode::kFailedPrecondition,
                    "binary_link is not set, so the node's next start would undo the upgrade");
}

}  // namespace

Result<std::string> find_release_binary(const ConfigSource& source, const NodeConfig& config,
                                        const std::string& release) {
  TRY(control::check_release_name(release));
  return resolve_binary(get_release_directory(source, config) / release / "vrlog",
                        "the release is not installed");
}

Result<> record_previous_binary(const NodeConfig& config) {
  const std::string link = TRY(get_previous_link(config));
  if (const std::optional<std::string> binary = find_own_binary())
    return update_binary_link(link, *binary);
  // The binary has been deleted or replaced, so a roll-back must not find that of an earlier roll.
  std::error_code error;
  std::filesystem::remove(link, error);
  return {};
}

Result<std::string> find_previous_binary(const NodeConfig& config) {
  return resolve_binary(TRY(get_previous_link(config)), "the previous binary is missing");
}

}  // namespace vrlog::node
