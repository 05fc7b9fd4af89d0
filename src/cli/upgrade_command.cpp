#include <set>
#include <thread>

#include "cli/admin_command.h"
#include "cli/commands.h"
#include "cli/roll_command.h"
#include "format/support.h"
#include "node/config/toml.h"
#include "node/process/build_info.h"

namespace vrlog::cli {
namespace {

constexpr std::size_t kMaxRowCount = 10;
constexpr std::string_view kReleasesFile =
#include "embedded/releases.toml.inc"
    ;

// Returns the releases that this binary knows of, in the form of upgrade.status's builds.
Json list_known_releases() {
  Json releases{{{"build_version", node::get_build_info().version},
                 {"min_format_version", format::kSupportedVersions.min.value},
                 {"max_format_version", format::kSupportedVersions.max.value}}};
  const toml::parse_result document = toml::parse(kReleasesFile);
  for (std::size_t index = 0; const auto release = document["release"][index]; ++index) {
    releases.push_back({{"build_version", release["version"].value_or("")},
                        {"min_format_version", release["min_format_version"].value_or(0)},
                        {"max_format_version", release["max_format_version"].value_or(0)}});
  }
  return releases;
}

Result<Json> fetch_status(AdminCall& call) {
  Json status = TRY(call_once(call));
  std::set<std::string> versions;
  for (const Json& releases : {list_known_releases(), status.at("builds")}) {
    for (const Json& release : releases) {
      const auto [lowest, highest] =
          std::minmax(status.at("format_level"), status.at("format_floor"));
      const Json& max_version = release.at("max_format_version");
      if (release.at("min_format_version") <= lowest && highest <= max_version &&
          max_version >= format::kOldestPeerVersion.value) {
        versions.insert(release.at("build_version"));
      }
    }
  }
  status["rollback_releases"] = versions;
  return status;
}

void print_status(const Json& status) {
  print_roll(status);
  make_line_printer(
      "Format version   {format_level} (floor {format_floor}); every node supports "
      "{max_common_format_version}\n"
      "Rollback reaches {rollback_releases}\n"
      "Can finalize     {can_finalize}")(status);
  if (!status.at("can_finalize") && status.at("finalize_blockers").empty()) {
    fmt::print("  no newer format version is supported by every node\n");
  }
  print_first_lines(status.at("finalize_blockers"), kMaxRowCount);
  // A control primary of release 1.5.0 lacks the field.
  if (const Json blockers = status.value("revert_blockers", Json()); !blockers.empty()) {
    make_line_printer("A revert to format version {revert_format_version} is blocked:")(status);
    print_first_lines(blockers, kMaxRowCount);
  }
  if (status.at("is_format_change_pending")) fmt::print("A format change is in progress.\n");
  make_line_printer(status.at("is_paused") ? "Restart permits  paused: {pause_reason}"
                                           : "Permit holders   {permit_holders}")(status);
  print_first_objects(
      status.at("builds"),
      {"build_version", "build_id", "min_format_version", "max_format_version", "node_count"},
      kMaxRowCount);
  print_first_objects(status.at("groups_by_format"), {"format_version", "group_count"},
                      kMaxRowCount);
  for (const auto& [key, title] :
       {std::pair{"waiting_nodes", "Nodes that wait for a permit"},
        std::pair{"blocked_builds", "Builds that get no permit until `vrlog upgrade resume`"},
        std::pair{"digest_mismatches", "Groups whose replicas disagree"}}) {
    if (!status.at(key).empty()) fmt::print("\n{}:\n", title);
    print_first_lines(status.at(key), kMaxRowCount);
  }
}

Result<Json> call_revert(AdminCall& call) {
  // An unfinished revert can complete between two calls, which would lower the default version.
  if (!call.request.contains("format_version") && !call.request.contains("topics")) {
    const Json status = TRY(call.client.call_operation("upgrade.status"));
    if (status.at("has_control_quorum") && status.at("format_floor") > format::kFormat1.value)
      call.request["format_version"] = status.at("revert_format_version");
  }
  Result<Json> result = call_until_complete(call);
  if (result || result.error().code != ErrorCode::kFailedPrecondition ||
      result.error().cause == ErrorCause::kEndedProcess)
    return result;
  // Primaries report periodically, so a refusal can name a feature whose use has just ended.
  std::this_thread::sleep_for(2s);
  result = call_until_complete(call);
  if (result || !call.request.contains("format_version")) return result;
  const Result<Json> status = call.client.call_operation("upgrade.status");
  if (status && status->at("is_format_change_pending")) {
    result.error().message += fmt::format(
        ". A format change is unfinished, so repeat this command with --format-version={}",
        format_value(call.request.at("format_version")));
  }
  return result;
}

void print_format_change(const Json& result) {
  make_line_printer(result.contains("topics")
                        ? "Format version {format_version} is active for {topics}."
                        : "Format version {format_version} is active.")(result);
  print_hints(result);
  if (result.at("down_nodes").empty()) return;
  make_line_printer("These nodes are down and convert when they return: {down_nodes}")(result);
}

}  // namespace

Command make_upgrade_command() {
  const std::vector<Parameter> change{
      {"topics", make_list("--topic", "Change this topic only.")},
      {"format_version", {"--format-version", "The version to activate.", ValueType::kPositive}}};
  return make_admin_group(
      "upgrade", "Control a roll and the cluster's format version.",
      {make_roll_start_command(),
       {"upgrade.status",
        "Show the roll, builds, formats, permits and the releases that rollback reaches.",
        {},
        print_status,
        fetch_status},
       {"upgrade.finalize", "Activate the highest format version that every node supports.", change,
        print_format_change, call_until_complete, "10m"},
       {"upgrade.revert", "Undo the last finalize, so that rollback works again.", change,
        print_format_change, call_revert, "10m"},
       {"upgrade.pause",
        "Until `resume`, stop the roll and grant no restart permits except for a later rollback.",
        {},
        print_status,
        fetch_status},
       {"upgrade.resume",
        "Continue the roll and grant restart permits again, also to builds that failed.",
        {{"skip_comparison",
          {"--skip-comparison", "Worse latency or errors do not pause this roll again.",
           ValueType::kFlag}}},
        print_status,
        fetch_status},
       make_roll_abort_command(print_status, fetch_status)});
}

}  // namespace vrlog::cli
