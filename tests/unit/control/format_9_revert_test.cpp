// Reverts that start at format 9.
#include "control/policy/formats.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Format9Revert : public testing::Test {
 protected:
  Format9Revert() {
    for (std::uint32_t node = 1; node <= 3; ++node) cluster.start_node(node, "new", 9);
    cluster.create_topic("events", 1, 3);
    for (const int version : {7, 9}) {
      cluster.call_operation("upgrade.finalize", {{"format_version", version}});
      report_conversion();
    }
  }

  void report_conversion() {
    for (int step = 0; step < 3; ++step) {
      cluster.report_groups();
      cluster.report_format_levels();
      advance_format_change(cluster.view);
    }
  }

  void report_blocker() {
    cluster.change_report(kFirstGroup,
                          [](GroupReport& report) { report.revert_blocker = "transactions"; });
  }

  // Returns the reason that refuses a revert to format 8 if user exists, or an empty string.
  std::string find_refusal(User user) {
    cluster.view.change_metadata({.users = {{"ann", std::move(user)}}});
    const Result<> allowed = check_revert(cluster.view, FormatVersion{8}, {});
    return allowed ? "" : allowed.error().message;
  }

  int get_topic_version() const {
    return cluster.get_metadata().find_topic("events")->format_version.value;
  }

  ModelCluster cluster{3, 3};
};

Grant make_denial(Right right, const char* pattern = "payroll") {
  return {.pattern = pattern, .right = right, .is_exact = true, .is_denied = true};
}

// Bug 3231.
TEST_F(Format9Revert, DenialOfAllBesideAnotherDenialBlocksIt) {
  User user{.grants = {make_denial(Right::kAll), make_denial(Right::kWrite, "other"),
                       Grant{.pattern = "payroll", .right = Right::kRead, .is_exact = true}},
            .has_only_acls = true};
  EXPECT_THAT(find_refusal(user), IsEmpty());
  user.grants.insert(make_denial(Right::kWrite));
  EXPECT_THAT(find_refusal(user), HasSubstr("another denial for user \"ann\" on \"payroll\""));
  for (const Right right : {Right::kRead, Right::kAdminister, Right::kDescribe})
    user.grants.insert(make_denial(right));
  EXPECT_THAT(find_refusal(user), HasSubstr("another denial"));
  // For such a user, the complete set counts as DENY ALL at format 9 too.
  user.has_only_acls = false;
  EXPECT_THAT(find_refusal(user), IsEmpty());
  user.grants.erase(make_denial(Right::kRead));
  EXPECT_THAT(find_refusal(user), HasSubstr("another denial"));
}

// Bug 4265.
TEST_F(Format9Revert, AllOnTheClusterWithoutEveryTransactionalIdBlocksIt) {
  using enum ResourceKind;
  const auto find_refusal_with = [&](Grant other) {
    User user{.grants = {other}};
    for (const ResourceKind resource : {kCluster, kTopic, kGroup})
      user.grants.insert(
          {.resource = resource, .right = Right::kAll, .is_denied = other.is_denied});
    return find_refusal(user);
  };
  EXPECT_THAT(find_refusal_with({kTransactionalId, "billing", Right::kAll}),
              HasSubstr("transactional ID"));
  for (const Right right : {Right::kAll, Right::kWrite, Right::kDescribe})
    EXPECT_THAT(find_refusal_with({kTransactionalId, "", right}), IsEmpty());
  for (const Right right : {Right::kAdminister, Right::kRead, Right::kWrite})
    EXPECT_THAT(find_refusal_with({kCluster, "", right}), IsEmpty());
  EXPECT_THAT(find_refusal_with(make_denial(Right::kRead)), IsEmpty());
}

// Bug 2240.
TEST_F(Format9Revert, BlockerOfAGroupRefusesOnlyTargetsBelowFormat8) {
  report_blocker();
  const Json status = cluster.call_operation("upgrade.status", Json::object());
  EXPECT_EQ(status.at("revert_format_version"), 7);
  EXPECT_THAT(status.at("revert_blockers").get<std::vector<std::string>>(),
              ElementsAre("events/0 uses transactions"));
  EXPECT_TRUE(has_error(cluster.try_operation("upgrade.revert", {{"format_version", 7}}),
                        ErrorCode::kFailedPrecondition, "events/0 uses transactions"));
  EXPECT_EQ(get_topic_version(), 9);
  EXPECT_TRUE(cluster.try_operation("upgrade.revert", {{"format_version", 8}}));
  EXPECT_EQ(get_topic_version(), 8);
}

// Bug 4268.
TEST_F(Format9Revert, LateBlockerUndoesTheLastStepOfATopic) {
  const Json revert{{"topics", {"events"}}, {"format_version", 7}};
  cluster.call_operation("upgrade.revert", revert);
  report_conversion();
  EXPECT_EQ(cluster.call_operation("upgrade.revert", revert).at("has_started"), true);
  ASSERT_EQ(get_topic_version(), 7);
  report_blocker();
  advance_format_change(cluster.view);
  EXPECT_EQ(get_topic_version(), 8);

  report_conversion();
  cluster.call_operation("upgrade.revert", revert);
  report_conversion();
  EXPECT_EQ(cluster.call_operation("upgrade.revert", revert).at("is_complete"), true);
  EXPECT_EQ(get_topic_version(), 7);
  EXPECT_EQ(cluster.get_metadata().formats.level.value, 9);
}

}  // namespace
}  // namespace vrlog::control
