#include "cli/admin_command.h"
#include "cli/commands.h"

namespace vrlog::cli {
namespace {

std::vector<Parameter> make_partition_parameters(const std::vector<Parameter>& others) {
  std::vector<Parameter> parameters{
      {"topic", make_positional("TOPIC", "The topic.")},
      {"partition", make_positional("PARTITION", "The partition's index.", ValueType::kInteger)}};
  parameters.insert(parameters.end(), others.begin(), others.end());
  return parameters;
}

}  // namespace

Command make_partition_command() {
  const auto move_parameters = make_partition_parameters(
      {{"from", {"--from", "The node that gives up its replica.", ValueType::kPositive}},
       {"to", {"--to", "The node that receives it.", ValueType::kPositive}},
       {"nodes",
        make_list("--nodes", "Instead of --from and --to: all nodes, the preferred primary first.",
                  ValueType::kPositive)},
       make_rack_force_parameter()});
  const auto seal_parameters = make_partition_parameters(
      {{"force", {"--force", "Seal it although it has a primary.", ValueType::kFlag}}});
  const std::vector<Parameter> pin_parameters{
      {"topic", make_positional("TOPIC", "The topic.")},
      {"partition", {"--partition", "Change this partition only.", ValueType::kInteger}}};
  Command group = make_admin_group(
      "partition", "Manage one partition.",
      {{"partition.move", "Move a partition's replicas, and wait until they have moved.",
        move_parameters,
        make_line_printer("Partition {partition} of {topic} is on nodes {target_nodes}."),
        call_until_complete, "1d"},
       {"partition.pin", "Exclude the partitions of a topic from automatic balancing.",
        pin_parameters, make_line_printer("Pinned {partition_count} partitions of {topic}.")},
       {"partition.unpin", "Let automatic balancing move the partitions of a topic.",
        pin_parameters, make_line_printer("Unpinned {partition_count} partitions of {topic}.")},
       {"partition.seal", "Make a partition that has lost its majority permanently read-only.",
        seal_parameters,
        make_line_printer("Sealed partition {partition} of {topic}. Replicas that did not answer: "
                          "{unsealed_nodes}.")},
       {"partition.undelete_records",
        "Undo the `delete-records` calls of the last 5 minutes (record_deletion_delay).",
        make_partition_parameters({}),
        make_line_printer("Partition {partition} of {topic} starts at offset {start_offset}.")}});
  group.subcommands.push_back(make_salvage_command());
  group.subcommands.push_back(make_delete_records_command());
  return group;
}

}  // namespace vrlog::cli
