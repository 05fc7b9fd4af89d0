#include <absl/strings/str_replace.h>

#include "control/admin/operations.h"
#include "format/features.h"
#include "node_cluster.h"

namespace vrlog::control {
namespace {

struct Call {
  std::string operation;
  std::string arguments = "{}";
};

struct Change {
  Call call;
  // A later change that call must not undo.
  Call later_call;
  std::vector<Call> setup_calls;
  FormatVersion format_version{5};
};

void PrintTo(const Change& change, std::ostream* stream) { *stream << change.call.operation; }

Call make_promotion() { return {"topic.promote", R"({"name":"events","force":true})"}; }

std::vector<Change> list_changes() {
  const std::string events = R"({"name":"events"})";
  const std::string node = R"({"node_id":4})";
  const std::string rack = R"({"rack":"rack-3"})";
  const std::string right = R"({"name":"app","resource":"topic","rights":["read"]})";
  const std::string key = std::string(43, 'A') + "=";
  const Call alter{"topic.alter", R"({"name":"events","config":{"segment.ms":"5000"}})"};
  const Call set_user{"user.set", fmt::format(R"({{"name":"app","verifiers":[{{"salt":"{0}",
      "mechanism":"SCRAM-SHA-256","iteration_count":4096,"stored_key":"{0}","server_key":"{0}"}}]}})",
                                              key)};
  const Call grant{"user.grant", right};
  const Call set_quota{"quota.set", R"({"user":"app","limits":{"producer_byte_rate":1000}})"};
  const Call delete_quota{"quota.delete", R"({"user":"app"})"};
  const Call request_permit{"permit.request", R"({"node_id":4,"build_id":"new"})"};
  const Call pin{"partition.pin", R"({"topic":"events"})"};
  const Call unpin{"partition.unpin", R"({"topic":"events"})"};
  const Call start_rebalance{"rebalance.start"};
  const Call start_upgrade{"upgrade.start", R"({"release":"new"})"};
  constexpr FormatVersion kRollVersion = get_first_version(Feature::kFleetRolls);
  return {
      {{"cluster.alter", R"({"config":{"num.partitions":"2"}})"},
       {"cluster.alter", R"({"config":{"num.partitions":"3"}})"}},
      {{"cluster.set_control_nodes", R"({"control_nodes":[1,2,4]})"},
       {"cluster.set_control_nodes", R"({"control_nodes":[1,3,4]})"}},
      {{"topic.create", R"({"name":"new"})"}, {"topic.create", R"({"name":"new","partitions":2})"}},
      {alter, {"topic.alter", R"({"name":"events","config":{"segment.ms":"6000"}})"}},
      {{"topic.delete", events}, alter},
      {{"topic.undelete", events},
       {"topic.delete", R"({"name":"@deleted:events:16","purge":true})"},
       {{"topic.delete", events}}},
      {{"topic.demote", events}, alter},
      {make_promotion(), alter, {{"topic.demote", events}}},
      {{"partition.move", R"({"topic":"events","partition":0,"nodes":[4,3,2]})"},
       {"partition.move", R"({"topic":"events","partition":0,"nodes":[4,2,1]})"}},
      {pin, unpin, {}, get_first_version(Feature::kAutoBalance)},
      {unpin, alter, {pin}, get_first_version(Feature::kAutoBalance)},
      {{"partition.seal", R"({"topic":"events","partition":0,"force":true})"}, alter},
      {start_rebalance, {"rebalance.start", R"({"bytes_per_second":0})"}},
      {{"rebalance.pause"}, {"rebalance.start", R"({"bytes_per_second":0})"}, {start_rebalance}},
      {{"node.drain", node}, {"rack.drain", rack}},
      {{"node.undrain", node}, {"rack.decommission", rack}, {{"node.drain", node}}},
      {{"node.decommission", node}, {"rack.undrain", rack}, {{"node.drain", node}}},
      {{"node.recommission", node}, {"node.decommission", node}},
      {{"rack.drain", rack}, {"node.drain", node}},
      {{"rack.undrain", rack}, {"node.decommission", node}, {{"node.drain", node}}},
      {{"rack.decommission", rack}, {"node.undrain", node}, {{"node.drain", node}}},
      {request_permit, {"node.drain", node}},
      {{"permit.release", node}, {"node.drain", node}, {request_permit}},
      {{"permit.report", R"({"node_id":4,"build_id":"new"})"},
       {"permit.report", R"({"node_id":4,"problem":"the release is missing"})"},
       {start_upgrade},
       kRollVersion},
      {start_upgrade, {"upgrade.abort"}, {}, kRollVersion},
      {{"upgrade.pause"}, {"upgrade.abort"}},
      {{"upgrade.resume"}, {"upgrade.abort"}, {{"upgrade.pause"}}},
      {{"upgrade.abort"}, {"upgrade.pause"}},
      {{"upgrade.finalize"}, {"upgrade.revert"}},
      {{"upgrade.revert"}, {"upgrade.finalize"}},
      {set_user, {"user.delete", R"({"name":"app"})"}, {set_user}},
      {{"user.delete_verifier", R"({"name":"app","mechanism":"SCRAM-SHA-256"})"},
       grant,
       {set_user}},
      {{"user.delete", R"({"name":"app"})"}, grant, {set_user}},
      {grant, {"user.revoke", right}, {set_user, grant}},
      {{"user.revoke", right}, set_user, {set_user, grant}},
      {set_quota, delete_quota, {set_quota}},
      {delete_quota,
       {"quota.set", R"({"user":"app","limits":{"consumer_byte_rate":9}})"},
       {set_quota}},
  };
}

TEST(ChangeTable, HasEveryChangingOperation) {
  // These undo no other change.
  std::set<std::string, std::less<>> names{
      "cluster.sync_metadata", "topic.confirm_deletions", "topic.create_consumer_offsets",
      "rebalance.plan",        "rebalance.status",        "rack.confirm_loss"};
  for (const Change& change : list_changes()) names.insert(change.call.operation);
  for (const std::string_view name : list_operation_names())
    EXPECT_NE(is_read_operation(name), names.contains(name)) << name;
}

// Nodes 1 to 3 are the control group, and node 1 is its primary. The client calls node 5.
class ChangeOutcome : public testing::TestWithParam<Change> {
 protected:
  ChangeOutcome() {
    cluster.call_admin(
        1, "cluster.init",
        {{"control_nodes", {1, 2, 3}}, {"format_version", GetParam().format_version.value}});
    cluster.poll_admin(1, "cluster.status", {}, {{"live_node_count", 5}, {"control_primary", 1}});
    cluster.call_admin(1, "topic.create", {{"name", "events"}, {"partitions", 5}});
    cluster.wait_until_healthy();
    cluster.world.run_for(5s);
    for (const Call& call : GetParam().setup_calls)
      cluster.call_admin(5, call.operation, Json::parse(call.arguments));
    active_roll = cluster.call_admin(1, "roll.status").at("roll");
  }

  Json make_arguments(const Call& call) const {
    Json arguments = Json::parse(call.arguments);
    // A report changes nothing unless it names the active roll.
    if (call.operation == "permit.report") {
      EXPECT_EQ(active_roll.at("is_active"), true);
      arguments["roll_id"] = active_roll.at("roll_id");
    }
    return arguments;
  }

  void set_link_blocked(int source, int destination) {
    cluster.world.get_fabric().set_link_blocked(cluster.get_node(source).machine,
                                                cluster.get_node(destination).machine, true);
  }

  void start_call() {
    const Call& call = GetParam().call;
    cluster.get_node(5).node->call_admin_for_client(
        call.operation, make_arguments(call), [this] { return is_client_connected; },
        [this](Result<Json> result) { response = std::move(result); });
  }

  void wait_for_response() {
    CHECK(cluster.world.run_until([this] { return response.has_value(); }, 30s));
  }

  void expect_done_or_unknown() {
    wait_for_response();
    EXPECT_TRUE(*response || response->error().code == ErrorCode::kTimeout)
        << response->error().message;
  }

  void abandon_call() {
    is_client_connected = false;
    const Call& call = GetParam().later_call;
    cluster.call_admin(2, call.operation, make_arguments(call));
  }

  void expect_not_done() {
    wait_for_response();
    ASSERT_FALSE(*response);
    EXPECT_EQ(response->error().message, "the client has closed its side of the connection");
  }

  Json active_roll;
  bool is_client_connected = true;
  std::optional<Result<Json>> response;
  NodeCluster cluster{5, 5};
};

std::string get_test_name(const testing::TestParamInfo<Change>& entry) {
  return absl::StrReplaceAll(entry.param.call.operation, {{".", "_"}});
}

INSTANTIATE_TEST_SUITE_P(, ChangeOutcome, testing::ValuesIn(list_changes()), get_test_name);

TEST_P(ChangeOutcome, IsNotRefusedAfterALostReply) {
  set_link_blocked(1, 5);
  start_call();
  expect_done_or_unknown();
}

TEST_P(ChangeOutcome, IsNotRefusedAfterAChangeOfPrimary) {
  for (const int backup : {2, 3}) set_link_blocked(backup, 1);
  start_call();
  cluster.world.run_for(100ms);
  cluster.get_node(1).kill_process();
  expect_done_or_unknown();
}

TEST_P(ChangeOutcome, UndoesNoLaterChangeAfterAPauseOfItsNode) {
  start_call();
  cluster.get_node(5).process->set_paused(true);
  abandon_call();
  cluster.get_node(5).process->set_paused(false);
  expect_not_done();
}

// later_call ends the process that the last of setup_calls has started.
using EndedProcess = ChangeOutcome;

std::vector<Change> list_processes() {
  const auto make_change = [](const Call& call, Call later_call, std::vector<Call> calls = {}) {
    calls.push_back(call);
    return Change{call, std::move(later_call), std::move(calls)};
  };
  const std::string events = R"({"name":"events"})";
  const std::string node = R"({"node_id":4})";
  const std::string rack = R"({"rack":"rack-3"})";
  return {make_change({"node.drain", node}, {"rack.undrain", rack}),
          make_change({"rack.drain", rack}, {"node.undrain", node}),
          make_change({"node.decommission", node}, {"rack.undrain", rack}),
          make_change({"rack.decommission", rack}, {"node.undrain", node}),
          make_change({"topic.demote", events}, make_promotion()),
          make_change(make_promotion(), {"topic.demote", events}, {{"topic.demote", events}}),
          make_change({"partition.move", R"({"topic":"events","partition":0,"nodes":[4,3,2]})"},
                      {"partition.move", R"({"topic":"events","partition":0,"nodes":[4,2,1]})"}),
          make_change({"cluster.set_control_nodes", R"({"control_nodes":[1,2,4]})"},
                      {"cluster.set_control_nodes", R"({"control_nodes":[1,2,3]})"}),
          make_change({"upgrade.finalize", R"({"format_version":6})"},
                      {"upgrade.revert", R"({"format_version":5})"}),
          make_change({"upgrade.revert", R"({"format_version":4})"}, {"upgrade.finalize"})};
}

INSTANTIATE_TEST_SUITE_P(, EndedProcess, testing::ValuesIn(list_processes()), get_test_name);

TEST_P(EndedProcess, IsNotStartedAgainByAPoll) {
  const Call& call = GetParam().call;
  const Call& later_call = GetParam().later_call;
  cluster.poll_admin(2, later_call.operation, Json::parse(later_call.arguments));
  Json arguments = Json::parse(call.arguments);
  arguments["is_poll"] = true;
  EXPECT_TRUE(has_error(cluster.try_admin(5, call.operation, arguments),
                        ErrorCode::kFailedPrecondition, "has ended"));
}

}  // namespace
}  // namespace vrlog::control
