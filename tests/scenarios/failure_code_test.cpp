// Codes cross the network as fields from Feature::kFailureCodes on, and as message text before.
#include "fault_cluster.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

constexpr FormatVersion kCodeVersion = get_first_version(Feature::kFailureCodes);

class FailureCodes : public testing::TestWithParam<int> {
 protected:
  // Two of the three nodes forward the call to the control primary.
  void expect_cause(const std::string& operation, const Json& arguments, ErrorCause expected) {
    for (int node = 1; node <= 3; ++node) {
      const Result<Json> result = cluster.try_admin(node, operation, arguments);
      ASSERT_FALSE(result) << arguments;
      EXPECT_EQ(result.error().cause, expected) << result.error().message;
    }
  }

  FaultCluster cluster{{.format_version = FormatVersion(GetParam())}};
};

TEST_P(FailureCodes, NameTheRefusedArgumentOnEveryNode) {
  expect_cause("topic.create", {{"name", "a b"}}, ErrorCause::kTopicName);
  expect_cause("topic.create", {{"name", kControlTopicName}}, ErrorCause::kTopicName);
  expect_cause("topic.create", {{"name", "other"}, {"partitions", 0}}, ErrorCause::kPartitionCount);
  expect_cause("topic.create", {{"name", "other"}, {"partitions", 1}, {"assignments", {{1, 2, 9}}}},
               ErrorCause::kAssignments);
  expect_cause("topic.create", {{"name", "other"}, {"partitions", 2}, {"assignments", {{1, 2, 3}}}},
               ErrorCause::kAssignments);
  expect_cause("topic.delete", {{"name", "events"}, {"topic_id", 999}}, ErrorCause::kTopicId);
  expect_cause("topic.create", {{"name", "events"}}, ErrorCause::kNone);
  expect_cause("upgrade.revert", {{"is_poll", true}, {"format_version", GetParam() - 1}},
               ErrorCause::kEndedProcess);
}

INSTANTIATE_TEST_SUITE_P(, FailureCodes,
                         testing::Values(kCodeVersion.value - 1, kCodeVersion.value));

}  // namespace
}  // namespace vrlog::control
