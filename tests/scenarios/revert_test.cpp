// `upgrade.revert` through several formats, as an HTTP client calls it.
#include "fault_cluster.h"

namespace vrlog::control {
namespace {

// Bug 525. The parameter has the arguments of the finalize, which starts at format 4.
class RevertOfSeveralFormats : public testing::TestWithParam<const char*> {
 protected:
  RevertOfSeveralFormats() { cluster.poll_admin(1, "upgrade.finalize", Json::parse(GetParam())); }

  void restart_control_primary() {
    cluster.kill_nodes({1});
    cluster.start_nodes({1});
    cluster.wait_until_recovered();
  }

  Json get_format_floor() { return cluster.call_admin(1, "upgrade.status").at("format_floor"); }

  FaultCluster cluster{
      {.node_count = 1, .members = {1}, .control_nodes = {1}, .format_version = FormatVersion{4}}};
};

TEST_P(RevertOfSeveralFormats, ChangesNothingUntilACallNamesItsTarget) {
  for (int count = 0; count < 2; ++count) {
    const Json response = cluster.call_admin(1, "upgrade.revert");
    EXPECT_EQ(response.at("format_version"), 4);
    EXPECT_EQ(response.at("is_complete"), false);
    restart_control_primary();
  }
  cluster.call_admin(1, "upgrade.revert");
  EXPECT_TRUE(has_error(cluster.try_admin(1, "upgrade.revert"), ErrorCode::kInvalidArgument,
                        "format_version=4"));
  EXPECT_EQ(get_format_floor(), format::kSupportedVersions.max.value);
}

TEST_P(RevertOfSeveralFormats, ReachesTheTargetOfItsFirstResponseUnderANewControlPrimary) {
  const Json target{
      {"format_version", cluster.call_admin(1, "upgrade.revert").at("format_version")}};
  EXPECT_EQ(cluster.call_admin(1, "upgrade.revert", target).at("is_complete"), false);
  restart_control_primary();
  EXPECT_TRUE(has_error(cluster.try_admin(1, "upgrade.revert", {{"is_poll", true}}),
                        ErrorCode::kFailedPrecondition, "does not know its target"));
  cluster.poll_admin(1, "upgrade.revert", target);
  EXPECT_EQ(get_format_floor(), 4);
}

INSTANTIATE_TEST_SUITE_P(, RevertOfSeveralFormats,
                         testing::Values("{}", R"({"topics": ["events"]})"));

}  // namespace
}  // namespace vrlog::control
