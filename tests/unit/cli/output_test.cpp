#include <gmock/gmock.h>

#include "cli/cluster_status.h"

namespace vrlog::cli {
namespace {

using testing::HasSubstr;

Json make_node(int id) {
  return {{"node_id", id},
          {"rack", "a"},
          {"liveness", id > 900 ? "down" : "up"},
          {"state", "active"},
          {"is_draining", false},
          {"has_permit", false},
          {"is_disk_full", false},
          {"build_version", "1.0.0"},
          {"build_id", std::to_string(id % 7)},
          {"kafka_address", "host:9092"},
          {"replica_count", 30},
          {"lagging_replica_count", 0},
          {"primary_count", 10},
          {"stored_bytes", 1ULL << 41U}};
}

TEST(ClusterStatus, FitsOneScreenWithAThousandNodesAndEveryKindOfProblem) {
  Json status = Json::parse(R"({
      "cluster_id": "1", "is_healthy": false, "is_restart_safe": false, "format_level": 1,
      "node_count": 1000, "live_node_count": 900, "group_count": 10000, "moving_group_count": 0,
      "unhealthy_group_count": 3000, "unavailable_group_count": 1,
      "has_control_quorum": false, "control_nodes": [1, 2, 3]})");
  for (int id = 1; id <= 1000; ++id) {
    const std::string reason = fmt::format("node {} is down", id);
    status["nodes"].push_back(make_node(id));
    status["restart_blockers"].push_back(reason);
    status["warnings"].push_back(reason);
    status["unhealthy_groups"].push_back({{"topic", "events"},
                                          {"partition", id},
                                          {"reason", reason},
                                          {"health", id == 500 ? "unavailable" : "degraded"}});
  }
  testing::internal::CaptureStdout();
  print_cluster_status(status);
  const std::string text = testing::internal::GetCapturedStdout();

  EXPECT_LE(std::ranges::count(text, '\n'), 40);
  EXPECT_THAT(text, HasSubstr("Safe to restart the next node: NO\n  node 1 is down\n"));
  EXPECT_THAT(text, HasSubstr("\n901 "));
  EXPECT_THAT(text, HasSubstr("unavailable  node 500 is down"));
}

TEST(Output, EscapesControlCharacters) {
  EXPECT_EQ(format_value("a b"), "a b");
  EXPECT_EQ(format_value("a\n\x1b[2J"), R"("a\n\x1b[2J")");
}

TEST(Output, AbbreviatesRangesAndSizes) {
  EXPECT_EQ(format_ranges({7, 1, 3, 2}), "1-3,7");
  EXPECT_EQ(format_ranges({}), "-");
  EXPECT_EQ(format_bytes(1023), "1023 B");
  EXPECT_EQ(format_bytes(3U << 29U), "1.5 GiB");
}

}  // namespace
}  // namespace vrlog::cli
