#include <absl/strings/escaping.h>

#include "control/leader_table.h"
#include "control/policy/history.h"
#include "control/primary/state_machine.h"
#include "control_model/model_cluster.h"

namespace vrlog::control {
namespace {

void delete_and_confirm(ModelCluster& cluster, const std::string& name) {
  cluster.call_operation("topic.delete", {{"name", name}});
  for (const int node : {1, 2, 3}) {
    cluster.call_operation(
        "topic.confirm_deletions",
        {{"node_id", node}, {"metadata_version", cluster.get_metadata().version.value}});
  }
}

TEST(Topics, RefuseInvalidArguments) {
  ModelCluster cluster(3, 3);
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"({})", "name is missing"},
      {R"([])", "JSON object"},
      {R"({"name": "../x"})", "is invalid"},
      {R"({"name": "__control"})", "reserved"},
      {R"({"name": "t", "partition": 2})", "unknown"},
      {R"({"name": "t", "partitions": 0})", "partitions=0"},
      {R"({"name": "t", "partitions": -1})", "an integer"},
      {R"({"name": "t", "partitions": 10001})", "partitions=10001"},
      {R"({"name": "t", "replicas": 2})", "replicas is 2"},
      {R"({"name": "t", "config": {"cleanup.policy": "compress"}})", "use delete"},
      {R"({"name": "t", "config": {"retention": "1"}})", "supported keys"},
      {R"({"name": "t", "config": {"retention.ms": "1y"}})", "units"},
      {R"({"name": "t", "config": {"retention.ms": "999999999999999d"}})", "not an integer"},
      {R"({"name": "t", "config": {"min.insync.replicas": 3}})", "majority"},
      {R"({"name": "t", "config": [[[[[[1]]]]]]})", "levels"}};
  for (const auto& [arguments, text] : cases) {
    EXPECT_TRUE(has_error(cluster.try_operation("topic.create", Json::parse(arguments)),
                          ErrorCode::kInvalidArgument, text))
        << arguments;
  }
  EXPECT_TRUE(has_error(cluster.try_operation("topic.create", {{"name", "t"}, {"replicas", 5}}),
                        ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_error(cluster.try_operation("topic.delete", {{"name", "__control"}}),
                        ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(cluster.try_operation("topic.rename"), ErrorCode::kNotFound));
}

TEST(Topics, AreAlteredAndNeverReuseAnId) {
  ModelCluster cluster(3, 3);
  const ClusterMetadata& metadata = cluster.get_metadata();
  cluster.call_operation("topic.create", {{"name", "t"}, {"dry_run", true}});
  cluster.call_operation("topic.create", {{"name", "t"}, {"config", {{"retention.ms", "2h"}}}});
  EXPECT_TRUE(
      has_error(cluster.try_operation("topic.create", {{"name", "t"}}), ErrorCode::kAlreadyExists));
  EXPECT_EQ(metadata.find_topic("t")->config.retention_ms, 7'200'000);

  cluster.call_operation("topic.alter",
                         {{"name", "t"},
                          {"partitions", 4},
                          {"config", {{"retention.ms", nullptr}, {"segment.bytes", "1MiB"}}}});
  EXPECT_EQ(metadata.find_topic("t")->config.retention_ms, make_topic_config({}).retention_ms);
  EXPECT_EQ(metadata.find_topic("t")->config.segment_bytes, 1 << 20);
  EXPECT_EQ(metadata.find_topic("t")->partitions.size(), 4);
  EXPECT_TRUE(has_error(cluster.try_operation("topic.alter", {{"name", "t"}, {"partitions", 3}}),
                        ErrorCode::kInvalidArgument));

  cluster.call_operation("topic.delete", {{"name", "t"}, {"purge", true}, {"force", true}});
  EXPECT_EQ(cluster.call_operation("topic.create", {{"name", "t"}})["topic_id"],
            kFirstUserTopic.value + 1);
  EXPECT_TRUE(metadata.is_topic_deleted(kFirstUserTopic));
  EXPECT_FALSE(metadata.is_topic_deleted(kFirstUserTopic + 2));
  EXPECT_FALSE(metadata.is_topic_deleted(kConsumerGroupTopic));
}

TEST(TopicPurge, RefusesTheNameOfBothALiveAndADeletedTopic) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("t", 1, 3);
  delete_and_confirm(cluster, "t");
  cluster.create_topic("t", 1, 3);
  const std::string deleted_name = fmt::format("@deleted:t:{}", kFirstUserTopic);
  for (const bool is_forced : {false, true}) {
    EXPECT_TRUE(
        has_error(cluster.try_operation("topic.delete",
                                        {{"name", "t"}, {"purge", true}, {"force", is_forced}}),
                  ErrorCode::kInvalidArgument, deleted_name));
  }
  cluster.call_operation("topic.delete", {{"name", deleted_name}, {"purge", true}});
  EXPECT_NE(cluster.get_metadata().find_topic("t"), nullptr);
  cluster.call_operation("topic.delete", {{"name", "t"}, {"purge", true}});
  EXPECT_EQ(cluster.get_metadata().find_topic("t"), nullptr);
}

TEST(TopicPurge, IsNeverCausedByThePartitionLimit) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("orders", 1, 1);
  delete_and_confirm(cluster, "orders");
  for (const std::uint32_t count : {10'000, 9'999, 9'998, 9'997, 9'996, 9})
    cluster.create_topic(fmt::format("filler{}", count), count, 1);
  const std::string deleted_name = fmt::format("@deleted:orders:{}", kFirstUserTopic);
  const std::string command = fmt::format("topic delete {} --purge", deleted_name);
  EXPECT_TRUE(has_error(cluster.try_operation("topic.create", {{"name", "scratch"}}),
                        ErrorCode::kInvalidArgument, command));
  EXPECT_TRUE(
      has_error(cluster.try_operation("topic.alter", {{"name", "filler9"}, {"partitions", 10}}),
                ErrorCode::kInvalidArgument, command));
  cluster.call_operation("topic.delete", {{"name", deleted_name}, {"purge", true}});
  cluster.create_topic("scratch", 1, 1);
}

TEST(TopicUndelete, TakesNewNameBelowFormat7UnlessNameWasReleased) {
  ModelCluster cluster(3, 3);
  for (const char* name : {"first", "second", "third"}) {
    // As after a cold start of the control group.
    start_branch(cluster.view, 12'345);
    cluster.create_topic(name, 1, 3);
    delete_and_confirm(cluster, name);
  }
  cluster.call_operation("topic.undelete", {{"name", "first"}, {"new_name", "first-old"}});
  EXPECT_TRUE(has_error(
      cluster.try_operation("topic.undelete", {{"name", "second"}, {"new_name", "first"}}),
      ErrorCode::kFailedPrecondition, "may have had the name"));
}

TEST(Arguments, RefuseNullThatWouldWidenAnOperation) {
  ModelCluster cluster(3, 3);
  const Json grant{
      {"name", "app"}, {"create_user", true}, {"resource", "topic"}, {"rights", {"read"}}};
  const std::vector<std::tuple<const char*, Json, const char*>> cases{
      {"user.grant", grant, "resource_name"},
      {"user.grant", grant, "prefix"},
      {"user.grant", grant, "deny"},
      {"upgrade.finalize", Json::object(), "topics"},
      {"topic.delete", {{"name", "t"}}, "topic_id"},
      {"quota.delete", {{"user", "app"}}, "client_id"}};
  for (auto [operation, arguments, name] : cases) {
    arguments[name] = nullptr;
    EXPECT_TRUE(has_error(cluster.try_operation(operation, arguments), ErrorCode::kInvalidArgument,
                          fmt::format("{} is null", name)));
  }
  EXPECT_EQ(cluster.get_metadata().find_user("app"), nullptr);
}

TEST(Partitions, AreSealedOnlyWithoutAMajority) {
  ModelCluster cluster(3, 3);
  cluster.create_topic("t", 1, 3);
  const Json partition{{"topic", "t"}, {"partition", 0}};
  cluster.stop_node(3);
  EXPECT_TRUE(has_error(cluster.try_operation("partition.seal", partition),
                        ErrorCode::kFailedPrecondition));
  cluster.stop_node(2);
  const Json sealed = cluster.call_operation("partition.seal", partition);
  EXPECT_EQ(sealed["is_sealed"], true);
  EXPECT_EQ(sealed["health"], "unavailable");
}

TEST(Users, KeepTheirGrantsAndNeverShowVerifiers) {
  ModelCluster cluster(3, 3);
  const std::string key = absl::Base64Escape(std::string(32, 'k'));
  Json verifier{{"mechanism", "SCRAM-SHA-256"},
                {"iteration_count", 4096},
                {"salt", key},
                {"stored_key", key},
                {"server_key", key}};
  const auto set_user = [&] {
    return cluster.try_operation("user.set",
                                 {{"name", "alice"}, {"verifiers", Json::array({verifier})}});
  };
  Json rights{{"name", "alice"},
              {"resource", "topic"},
              {"prefix", "a."},
              {"rights", Json::array({"read", "write"})}};
  EXPECT_TRUE(has_error(cluster.try_operation("user.grant", rights), ErrorCode::kNotFound));
  require_value(set_user());
  cluster.call_operation("user.grant", rights);
  rights["rights"] = Json::array({"write"});
  cluster.call_operation("user.revoke", rights);
  require_value(set_user());

  const User& user = *cluster.get_metadata().find_user("alice");
  EXPECT_EQ(user.grants, (std::set<Grant>{{ResourceKind::kTopic, "a.", Right::kRead}}));
  EXPECT_EQ(user.verifiers.at(ScramMechanism::kSha256).stored_key, std::string(32, 'k'));
  EXPECT_THAT(cluster.call_operation("user.list"),
              testing::AllOf(ContainsText("alice"), testing::Not(ContainsText(key))));
  verifier["mechanism"] = "SCRAM-SHA-512";
  EXPECT_TRUE(has_error(set_user(), ErrorCode::kInvalidArgument, "stored_key"));
  cluster.call_operation("user.delete", {{"name", "alice"}});
  EXPECT_EQ(cluster.get_metadata().find_user("alice"), nullptr);
}

TEST(ControlState, BringsACopyUpToDateWithDeltasOrASnapshot) {
  ModelCluster cluster(5, 5);
  ClusterMetadata old_copy = cluster.get_metadata();
  cluster.create_topic("large", 9000, 3);
  ClusterMetadata recent_copy = cluster.get_metadata();
  cluster.create_topic("small", 3, 5);
  cluster.call_operation("topic.delete", {{"name", "large"}, {"purge", true}, {"force", true}});

  ControlState state;
  while (cluster.view.has_changes()) {
    const Command command{.deltas = cluster.view.take_changes(10'000)};
    ASSERT_LE(format::get_encoded_size(command, format::kFormat1), 10'100);
    ASSERT_TRUE(state.apply_command(command));
  }
  EXPECT_TRUE(state.list_deltas(old_copy.version).at(0).cluster_id);
  EXPECT_EQ(state.list_deltas(recent_copy.version).size(), 2);
  for (ClusterMetadata* copy : {&old_copy, &recent_copy}) {
    for (const MetadataDelta& delta : state.list_deltas(copy->version))
      ASSERT_TRUE(copy->apply_delta(delta));
    EXPECT_TRUE(
        format::have_equal_encoding(copy->make_snapshot(), cluster.get_metadata().make_snapshot()));
  }
}

TEST(ControlState, KeepsDeltasInProportionToTheMetadata) {
  for (const auto& [partition_count, expects_snapshot] : {std::pair{3, true}, {2000, false}}) {
    ModelCluster cluster(5, 5);
    cluster.create_topic("permanent", partition_count, 3);
    const MetadataVersion old_version = cluster.get_metadata().version;
    for (int round = 0; round < 30; ++round) {
      cluster.create_topic("temporary", 10, 3);
      cluster.call_operation("topic.delete",
                             {{"name", "temporary"}, {"purge", true}, {"force", true}});
    }
    ControlState state;
    ASSERT_TRUE(state.apply_command({.deltas = cluster.view.take_changes(SIZE_MAX)}));
    EXPECT_EQ(state.list_deltas(old_version).at(0).cluster_id.has_value(), expects_snapshot);
  }
}

TEST(ClusterMetadata, RefusesADeltaThatDoesNotFit) {
  ClusterMetadata metadata = ModelCluster(3, 3).get_metadata();
  const MetadataVersion next = metadata.version + 1;
  const Assignment assignment = *metadata.find_assignment(kControlGroup);
  EXPECT_FALSE(metadata.apply_delta({.version = next + 1}));
  EXPECT_FALSE(
      metadata.apply_delta({.version = next, .assignments = {{{kFirstUserTopic, 0}, assignment}}}));
  EXPECT_FALSE(
      metadata.apply_delta({.version = next, .assignments = {{{kControlTopic, 2}, assignment}}}));
  EXPECT_TRUE(metadata.apply_delta({.version = next}));
}

TEST(LeaderTable, SendsOnlyTheBucketsThatDifferAndKeepsTheHighestEpoch) {
  LeaderTable table;
  for (std::uint32_t index = 0; index < 10'000; ++index)
    table.merge_leader({{kFirstUserTopic, index}, NodeId{1}, LeaderEpoch{1}});
  LeaderTable copy = table;
  const GroupId group{kFirstUserTopic, 77};
  EXPECT_TRUE(table.merge_leader({group, NodeId{2}, LeaderEpoch{2}}));
  EXPECT_FALSE(table.merge_leader({group, NodeId{1}, LeaderEpoch{1}}));
  std::vector<std::uint64_t> digests = copy.get_digests();
  const std::vector<LeaderInfo> differences = table.list_differences(digests);
  EXPECT_EQ(differences.size(), 1);
  EXPECT_EQ(digests, table.get_digests());
  for (const LeaderInfo& leader : differences) copy.merge_leader(leader);
  EXPECT_EQ(copy.find_leader(group)->leader, NodeId{2});
  EXPECT_EQ(copy.get_digests(), table.get_digests());
}

}  // namespace
}  // namespace vrlog::control
