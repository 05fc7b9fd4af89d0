#include "cli/commands.h"

#include "cli/output.h"
#include "format/version.h"
#include "node/process/build_info.h"

namespace vrlog::cli {
namespace {

Result<> run_version(const Arguments& arguments) {
  const node::BuildInfo build = node::get_build_info();
  const Json result{{"version", build.version},
                    {"build_id", build.id},
                    {"min_format_version", format::kSupportedVersions.min.value},
                    {"max_format_version", format::kSupportedVersions.max.value}};
  print_result(arguments, result, [&](const Json&) {
    fmt::print("vrlog {} (build {}, format versions {})\n", build.version, build.id,
               format::kSupportedVersions);
  });
  return {};
}

}  // namespace

Command make_root_command() {
  return {.name = "vrlog",
          .description = "A replicated, partitioned log that speaks the Kafka protocol.",
          .subcommands = {
              make_dev_command(),
              make_node_command(),
              make_rack_command(),
              make_cluster_command(),
              make_top_command(),
              make_topic_command(),
              make_produce_command(),
              make_consume_command(),
              make_group_command(),
              make_transaction_command(),
              make_mirror_command(),
              make_upgrade_command(),
              make_rebalance_command(),
              make_partition_command(),
              make_user_command(),
              make_quota_command(),
              make_cert_command(),
              make_storage_command(),
              make_format_command(),
              make_generate_command(),
              {"version",
               "Show the release and its format versions.",
               {make_json_option()},
               run_version},
          }};
}

}  // namespace vrlog::cli
