// A partition reports its revert blocker, such as a transactional record, after the revert's start.
#include "control/policy/formats.h"
#include "control_model/model_cluster.h"
#include "known_bug.h"

namespace vrlog::control {
namespace {

class LateRevertBlocker : public testing::Test {
 protected:
  LateRevertBlocker() {
    for (std::uint32_t node = 1; node <= 3; ++node) cluster.start_node(node, "new", 2);
    cluster.create_topic("events", 1, 3);
    cluster.call_operation("upgrade.finalize");
    for (int step = 0; step < 2; ++step) {
      cluster.report_groups();
      cluster.report_format_levels();
      advance_format_change(cluster.view);
    }
    EXPECT_EQ(formats.level.value, 2);
    cluster.call_operation("upgrade.revert");
    cluster.change_report(kFirstGroup,
                          [](GroupReport& report) { report.revert_blocker = "transactions"; });
    advance_format_change(cluster.view);
  }

  ModelCluster cluster{3, 3};
  const FormatState& formats = cluster.get_metadata().formats;
};

TEST_F(LateRevertBlocker, RefusesTheRevertBeforeAnyChange) {
  ASSERT_TRUE(has_error(cluster.try_operation("upgrade.revert", {{"format_version", 1}}),
                        ErrorCode::kFailedPrecondition, "uses transactions"));
  expect_known_bug(4751, [&] { EXPECT_EQ(formats.level.value, 2); });
}

// Bug 4973. No node reports a conversion, because each has a replica of the blocked partition.
TEST_F(LateRevertBlocker, DelaysNoFinalize) {
  cluster.call_operation("upgrade.finalize");
  advance_format_change(cluster.view);
  EXPECT_EQ(formats.level.value, 2);
  EXPECT_EQ(cluster.get_metadata().find_topic("events")->format_version.value, 2);
}

}  // namespace
}  // namespace vrlog::control
