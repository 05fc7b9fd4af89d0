#include "cli/admin_command.h"
#include "cli/cluster_status.h"
#include "cli/commands.h"

namespace vrlog::cli {
namespace {

// Names the nodes of the first response in later calls, so that one that joins the rack stays.
Result<Json> call_for_present_nodes(AdminCall& call) {
  Json response = TRY(call_once(call));
  if (response.at("is_complete")) return response;
  call.request["node_ids"] = response.at("node_ids");
  return poll_until_complete(call, std::move(response)).map_error([&](Error error) {
    if (error.code == ErrorCode::kTimeout)
      error.message += "; repeat the command to continue, or undo it with `vrlog rack undrain`";
    return error;
  });
}

}  // namespace

Command make_rack_command() {
  const Parameter rack{"rack", make_positional("RACK", "The rack.")};
  return make_admin_group(
      "rack", "Drain or retire all nodes of a rack.",
      {{"rack.drain",
        "Obtain restart permits for all nodes of a rack and move their primaries to other racks.",
        {rack},
        [](const Json& response) {
          make_line_printer("Rack {rack} is drained and safe to restart: nodes {node_ids}.")(
              response);
          print_unreplicated_groups(response);
        },
        call_for_present_nodes,
        "10m"},
       {"rack.undrain",
        "Cancel the drains and unfinished decommissions of a rack's nodes.",
        {rack},
        make_line_printer("Rack {rack} is active: nodes {node_ids}.")},
       {"rack.decommission",
        "Move all replicas off the nodes of a rack, alive or not, and remove them.",
        {rack, make_rack_force_parameter()},
        make_line_printer("Nodes {node_ids} of rack {rack} are removed from the cluster."),
        call_for_present_nodes,
        "1d"}});
}

}  // namespace vrlog::cli
