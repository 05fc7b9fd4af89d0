// Uses the input as a snapshot of the control group, and as lines of "<operation> <arguments>" that
// run on a small cluster. Every accepted change must apply on a replica with the same result.
#include <absl/strings/str_split.h>

#include "base/log.h"
#include "control/admin/operations.h"
#include "control/policy/formats.h"
#include "control/policy/permits.h"
#include "control/policy/placement.h"
#include "control/policy/rebalance.h"
#include "control/policy/repair.h"
#include "control/primary/admission.h"
#include "control/primary/state_machine.h"

namespace vrlog::control {
namespace {

ClusterView make_cluster() {
  ClusterView view({}, {});
  view.change_metadata({.cluster_id = ClusterId{1}});
  for (NodeId node{1}; node.value <= 7; ++node) {
    register_process(view, {.id = node,
                            .rack = std::to_string(node.value % 3),
                            .format_versions = {.max = FormatVersion{2}}});
    view.set_liveness(node, node.value == 7 ? Liveness::kDown : Liveness::kUp);
  }
  view.change_metadata(
      {.topics = {{.id = kControlTopic,
                   .name = std::string(kControlTopicName),
                   .replica_count = 1}},
       .assignments = {{kControlGroup, make_founding_assignment(view.get_metadata(), kControlGroup,
                                                                {NodeId{1}}, format::kFormat1)}}});
  CHECK(run_operation(view, "topic.create", R"({"name": "t", "partitions": 4})"));
  view.get_metadata().for_each_group([&](GroupId group, const Assignment& assignment) {
    view.merge_reports(assignment.target_nodes.front(),
                       {.groups = {{.group = group, .in_sync_nodes = assignment.target_nodes}}});
  });
  return view;
}

void run_operations(const std::string& text) {
  ClusterView view = make_cluster();
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::pair<std::string, std::string> call = absl::StrSplit(line, absl::MaxSplits(' ', 1));
    const MetadataVersion version = view.get_metadata().version;
    CHECK(run_operation(view, call.first, call.second) || view.get_metadata().version == version);
    view.now += 10min;
    advance_roll(view);
    advance_format_change(view);
    apply_rebalance_step(view, plan_rebalance_step(view));
    repair_assignments(view);
  }
  ControlState replica;
  CHECK(replica.apply_command({.deltas = view.take_changes(SIZE_MAX)}));
  CHECK(format::have_equal_encoding(replica.get_metadata().make_snapshot(),
                                    view.get_metadata().make_snapshot()));
}

}  // namespace
}  // namespace vrlog::control

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vrlog;
  set_log_level(LogLevel::kOff);
  const Buffer input = Buffer::copy_from({data, size});
  if (auto command = format::decode_value<control::Command>(input, format::kFormat1)) {
    control::ControlState state;
    if (state.apply_command(*std::move(command))) state.list_deltas({});
  }
  control::run_operations(std::string(to_string_view(input)));
  return 0;
}
