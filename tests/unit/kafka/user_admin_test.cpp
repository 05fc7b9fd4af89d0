#include <gtest/gtest.h>

#include "../../scenarios/known_bug.h"
#include "format/features.h"
#include "test_administrator.h"

namespace vrlog::kafka {
namespace {

using Errors = std::vector<KafkaError>;
using Grants = std::set<Grant>;

Acl make_acl(std::int8_t operation, std::int8_t resource_type = kAclTopic,
             const char* name = kTopic) {
  return {resource_type, name, kAclLiteral, "User:ann", "*", operation, kAclAllow};
}

AclFilter make_filter(std::int8_t operation, std::int8_t permission = kAclAllow) {
  return {.pattern_type = kAclAny,
          .principal = "User:ann",
          .operation = operation,
          .permission = permission};
}

Grant make_topic_grant(Right right) { return {ResourceKind::kTopic, kTopic, right, true}; }

class UserAdmin : public testing::Test, public TestBroker {
 protected:
  UserAdmin() : TestBroker({.requires_authentication = true}) {
    authenticate_administrator(*this, client, "root");
  }

  Errors create_acls(const std::vector<Acl>& acls) {
    Errors errors;
    for (const Outcome& result : client.call_broker(CreateAclsRequest{acls}).results)
      errors.push_back(result.error);
    return errors;
  }

  Errors delete_acls(const AclFilter& filter) {
    Errors errors;
    const auto response = client.call_broker(DeleteAclsRequest{{filter}});
    for (const DeletedAcl& result : response.results.at(0).acls) errors.push_back(result.error);
    return errors;
  }

  std::size_t count_acls(const AclFilter& filter) {
    std::size_t count = 0;
    for (const auto& resource : client.call_broker(DescribeAclsRequest{filter}).results)
      count += resource.entries.size();
    return count;
  }

  void finalize_format() { backend.format_version = get_first_version(Feature::kRightAll); }

  Grants get_grants() { return {grants.begin(), grants.end()}; }

  TestClient client{*this};
  std::vector<Grant>& grants = backend.accounts["ann"].grants;
};

TEST_F(UserAdmin, MapsNamesPrefixesAndWildcardToGrants) {
  Acl prefixed = make_acl(kAclRead, kAclGroup, "speed-");
  prefixed.pattern_type = kAclPrefixed;
  EXPECT_EQ(create_acls({make_acl(kAclWrite), make_acl(kAclCreate), prefixed,
                         make_acl(kAclDescribe, kAclTopic, "*")}),
            Errors(4));
  EXPECT_EQ(get_grants(), (Grants{make_topic_grant(Right::kWrite),
                                  make_topic_grant(Right::kCreate),
                                  {ResourceKind::kGroup, "speed-", Right::kRead},
                                  {ResourceKind::kTopic, "", Right::kDescribe}}));
  EXPECT_EQ(count_acls(make_filter(kAclAny)), 4);
  EXPECT_EQ(count_acls({kAclTopic, kTopic, kAclLiteral, "User:ann"}), 2);
  EXPECT_EQ(count_acls({kAclTopic, kTopic, kAclMatch, "User:ann"}), 3);
  EXPECT_EQ(count_acls({kAclGroup, "speed-1", kAclMatch, "User:ann"}), 1);
  EXPECT_EQ(count_acls({kAclGroup, "speed-1", kAclAny, "User:ann"}), 0);
  EXPECT_EQ(count_acls({.pattern_type = kAclAny, .permission = kAclDeny}), 0);
}

TEST_F(UserAdmin, RefusesAclsThatNoGrantEquals) {
  std::vector<Acl> acls(8, make_acl(kAclRead));
  acls[0].permission = kAclAny;
  acls[1].host = "127.0.0.1";
  acls[2].principal = "*";
  acls[3].principal = "Group:ann";
  acls[4].resource_type = 5;
  acls[5].pattern_type = kAclMatch;
  acls[6].resource_name = "";
  acls[7].resource_name = "\xff";
  acls.insert(acls.end(), {make_acl(kAclAny), make_acl(kAclAlterConfigs), make_acl(kAclDelete),
                           make_acl(kAclDescribeConfigs), make_acl(kAclWrite, kAclGroup),
                           make_acl(kAclAlter, kAclCluster, "kafka-cluster"),
                           make_acl(kAclAll, kAclCluster, "kafka-cluster")});
  EXPECT_EQ(create_acls(acls), Errors(acls.size(), kInvalidRequest));
  EXPECT_TRUE(backend.user_changes.empty());
}

TEST_F(UserAdmin, ChangesAdministerOnlyWithAllOfItsOperations) {
  EXPECT_EQ(create_acls({make_acl(kAclCreate), make_acl(kAclDelete), make_acl(kAclAlter),
                         make_acl(kAclAlterConfigs)}),
            Errors(4));
  EXPECT_EQ(create_acls({make_acl(kAclCreate)}), Errors(1));
  EXPECT_EQ(backend.user_changes.size(), 1);
  const auto partial = client.call_broker(DeleteAclsRequest{{make_filter(kAclDelete)}});
  EXPECT_EQ(partial.results.at(0).acls.at(0).error, kInvalidRequest);
  EXPECT_EQ(get_grants(), Grants{make_topic_grant(Right::kAdminister)});
  EXPECT_EQ(client.call_broker(DeleteAclsRequest{{make_filter(kAclAny)}}).results.at(0).acls.size(),
            4);
  EXPECT_TRUE(grants.empty());
}

TEST_F(UserAdmin, DeletesWhatOperationAllCreated) {
  EXPECT_EQ(create_acls({make_acl(kAclAll, kAclTopic, "*"), make_acl(kAclAll, kAclGroup, "*"),
                         make_acl(kAclAll, kAclCluster, "kafka-cluster"), make_acl(kAclRead)}),
            Errors(4));
  EXPECT_TRUE(is_granted(grants, Right::kAdminister, ResourceKind::kCluster, ""));
  client.call_broker(DeleteAclsRequest{{make_filter(kAclAll)}});
  EXPECT_EQ(get_grants(), Grants{make_topic_grant(Right::kRead)});
}

// Bug 3204.
TEST_F(UserAdmin, RemovalOfAllFailsWhileSomeOfItsOperationsRemain) {
  EXPECT_EQ(create_acls({make_acl(kAclAll)}), Errors(1));
  EXPECT_EQ(delete_acls(make_filter(kAclRead)), Errors(1));
  EXPECT_EQ(delete_acls(make_filter(kAclAll)), Errors(5, kInvalidRequest));
  EXPECT_EQ(count_acls(make_filter(kAclAll)), 0);
  EXPECT_EQ(delete_acls(make_filter(kAclAny)), Errors(5));
  EXPECT_TRUE(grants.empty());
}

// Bug 3204.
TEST_F(UserAdmin, DenialOfAllOverlapsNoOtherDenial) {
  const auto deny_operation = [&](std::int8_t operation) {
    Acl denial = make_acl(operation);
    denial.permission = kAclDeny;
    return create_acls({denial}).front();
  };
  EXPECT_EQ(deny_operation(kAclWrite), kNoError);
  EXPECT_EQ(deny_operation(kAclAll), kInvalidRequest);
  EXPECT_EQ(delete_acls(make_filter(kAclAll, kAclDeny)), Errors(1, kInvalidRequest));
  EXPECT_EQ(delete_acls(make_filter(kAclWrite, kAclDeny)), Errors(1));
  EXPECT_EQ(deny_operation(kAclAll), kNoError);
  EXPECT_EQ(deny_operation(kAclAll), kNoError);
  EXPECT_EQ(deny_operation(kAclWrite), kInvalidRequest);
}

// Bug 3204.
TEST_F(UserAdmin, RemovalOfAllKeepsASeparateGrant) {
  finalize_format();
  EXPECT_EQ(create_acls({make_acl(kAclAll)}), Errors(1));
  EXPECT_EQ(create_acls({make_acl(kAclRead)}), Errors(1));
  EXPECT_EQ(count_acls(make_filter(kAclAll)), 1);
  EXPECT_EQ(delete_acls(make_filter(kAclAll)), Errors(1));
  EXPECT_EQ(get_grants(), Grants{make_topic_grant(Right::kRead)});
  EXPECT_EQ(delete_acls(make_filter(kAclAll)), Errors{});
}

// Bug 3204.
TEST_F(UserAdmin, RemovalOfOneOperationKeepsAll) {
  finalize_format();
  EXPECT_EQ(create_acls({make_acl(kAclAll), make_acl(kAclRead)}), Errors(2));
  EXPECT_EQ(delete_acls(make_filter(kAclRead)), Errors(1));
  EXPECT_EQ(get_grants(), Grants{make_topic_grant(Right::kAll)});
  EXPECT_TRUE(is_granted(grants, Right::kRead, ResourceKind::kTopic, kTopic));
}

// Bug 3204.
TEST_F(UserAdmin, RemovalOfDenyAllLiftsNoDenialByName) {
  finalize_format();
  std::vector<Acl> denials;
  for (const auto operation : {kAclRead, kAclWrite, kAclCreate, kAclDelete, kAclAlter,
                               kAclAlterConfigs, kAclDescribe, kAclAll})
    denials.emplace_back(make_acl(operation)).permission = kAclDeny;
  EXPECT_EQ(create_acls(denials), Errors(8));
  EXPECT_EQ(create_acls({denials.front()}), Errors(1));
  EXPECT_EQ(delete_acls(make_filter(kAclAll, kAclDeny)), Errors(1));
  EXPECT_EQ(delete_acls(make_filter(kAclAll, kAclDeny)), Errors{});
  EXPECT_EQ(count_acls(make_filter(kAclAny, kAclDeny)), 7);
}

// Bug 3204.
TEST_F(UserAdmin, RemovesAnAllThatWasAddedBeforeTheFinalize) {
  EXPECT_EQ(create_acls({make_acl(kAclAll), make_acl(kAclRead, kAclGroup)}), Errors(2));
  finalize_format();
  EXPECT_EQ(create_acls({make_acl(kAclAll), make_acl(kAclAll, kAclGroup)}), Errors(2));
  Errors expected_errors(8);
  // READ on the group can be the remainder of an earlier ALL.
  expected_errors.push_back(kInvalidRequest);
  EXPECT_EQ(delete_acls(make_filter(kAclAll)), expected_errors);
  EXPECT_EQ(get_grants(), (Grants{{ResourceKind::kGroup, kTopic, Right::kRead, true}}));
}

// Bug 3230.
TEST_F(UserAdmin, RemovalOfAllNamesTheRemainderOfAnOlderAll) {
  EXPECT_EQ(create_acls({make_acl(kAclAll)}), Errors(1));
  finalize_format();
  EXPECT_EQ(create_acls({make_acl(kAclAll)}), Errors(1));
  EXPECT_EQ(delete_acls(make_filter(kAclRead)), Errors(1));
  EXPECT_EQ(count_acls(make_filter(kAclAll)), 1);
  Errors expected_errors(6, kInvalidRequest);
  expected_errors.front() = kNoError;
  EXPECT_EQ(delete_acls(make_filter(kAclAll)), expected_errors);
  EXPECT_EQ(get_grants(),
            (Grants{make_topic_grant(Right::kWrite), make_topic_grant(Right::kAdminister)}));
}

TEST_F(UserAdmin, AllCountsTowardTheSetOfARight) {
  finalize_format();
  EXPECT_EQ(create_acls({make_acl(kAclAll)}), Errors(1));
  const Errors errors = create_acls({make_acl(kAclDelete)});
  expect_known_bug(5265, [&] { EXPECT_EQ(errors, Errors(1)); });
}

TEST_F(UserAdmin, AllOnTheClusterOnlyCreatesTopics) {
  finalize_format();
  EXPECT_EQ(create_acls({make_acl(kAclAll, kAclCluster, "kafka-cluster")}), Errors(1));
  EXPECT_EQ(count_acls(make_filter(kAclAny)), 1);
  EXPECT_TRUE(is_granted(grants, Right::kAdminister, ResourceKind::kCluster, ""));
  EXPECT_TRUE(is_granted(grants, Right::kCreate, ResourceKind::kTopic, kTopic));
  for (const Right right : {Right::kDescribe, Right::kRead, Right::kWrite, Right::kAdminister}) {
    for (const auto kind :
         {ResourceKind::kTopic, ResourceKind::kGroup, ResourceKind::kTransactionalId})
      EXPECT_FALSE(is_granted(grants, right, kind, kTopic));
  }
}

// Bug 3205.
TEST_F(UserAdmin, RemovesAnAdministratorWithOneRequestForEachResource) {
  const auto remove_all = [&](std::int8_t resource_type) {
    AclFilter filter = make_filter(kAclAll);
    filter.resource_type = resource_type;
    const Errors errors = delete_acls(filter);
    return std::set(errors.begin(), errors.end());
  };
  EXPECT_EQ(create_acls({make_acl(kAclAll, kAclTopic, "*"), make_acl(kAclAll, kAclGroup, "*")}),
            Errors(2));
  EXPECT_EQ(create_acls({make_acl(kAclAll, kAclCluster, "kafka-cluster")}), Errors(1));
  const Grants administrator_grants = get_grants();
  EXPECT_EQ(remove_all(kAclTopic), std::set{kInvalidRequest});
  EXPECT_EQ(get_grants(), administrator_grants);
  for (const std::int8_t resource_type : {kAclCluster, kAclTopic, kAclGroup})
    EXPECT_EQ(remove_all(resource_type), std::set{kNoError});
  EXPECT_TRUE(grants.empty());
}

TEST_F(UserAdmin, DenialOverridesGrantOfItsOperationOnly) {
  Acl denial = make_acl(kAclRead);
  denial.permission = kAclDeny;
  EXPECT_EQ(create_acls({make_acl(kAclAll, kAclTopic, "*"), denial}), Errors(2));
  EXPECT_FALSE(is_granted(grants, Right::kRead, ResourceKind::kTopic, kTopic));
  EXPECT_TRUE(is_granted(grants, Right::kRead, ResourceKind::kTopic, "other"));
  EXPECT_TRUE(is_granted(grants, Right::kDescribe, ResourceKind::kTopic, kTopic));
  EXPECT_EQ(count_acls({.pattern_type = kAclAny, .permission = kAclDeny}), 1);
  EXPECT_EQ(delete_acls(make_filter(kAclRead, kAclDeny)), Errors(1));
  denial.operation = kAclAll;
  EXPECT_EQ(create_acls({denial}), Errors(1));
  for (const Right right : {Right::kDescribe, Right::kWrite, Right::kAdminister, Right::kCreate})
    EXPECT_FALSE(is_granted(grants, right, ResourceKind::kTopic, kTopic));
  AclFilter filter = make_filter(kAclAll);
  filter.permission = kAclDeny;
  client.call_broker(DeleteAclsRequest{{filter}});
  EXPECT_EQ(count_acls({.pattern_type = kAclAny, .permission = kAclDeny}), 0);
  EXPECT_TRUE(is_granted(grants, Right::kRead, ResourceKind::kTopic, kTopic));
}

TEST_F(UserAdmin, RefusesDenialsThatNoRightEnforces) {
  std::vector<Acl> acls{make_acl(kAclDescribeConfigs), make_acl(kAclDelete),
                        make_acl(kAclIdempotentWrite, kAclCluster, "kafka-cluster")};
  for (Acl& acl : acls) acl.permission = kAclDeny;
  EXPECT_EQ(create_acls(acls), Errors(acls.size(), kInvalidRequest));
}

TEST_F(UserAdmin, ClusterAclsRevealNoTopic) {
  EXPECT_EQ(create_acls({make_acl(kAclDescribe, kAclCluster, "kafka-cluster"),
                         make_acl(kAclCreate, kAclCluster, "kafka-cluster")}),
            Errors(2));
  EXPECT_TRUE(is_granted(grants, Right::kDescribe, ResourceKind::kCluster, ""));
  EXPECT_TRUE(is_granted(grants, Right::kCreate, ResourceKind::kTopic, kTopic));
  EXPECT_FALSE(is_granted(grants, Right::kDescribe, ResourceKind::kTopic, kTopic));
}

TEST_F(UserAdmin, OnlyUserWithEveryRightChangesUsers) {
  const std::vector<Grant> all_grants = backend.accounts["root"].grants;
  for (const Grant& missing : all_grants) {
    std::erase(backend.accounts["root"].grants = all_grants, missing);
    ++backend.generation;
    EXPECT_EQ(create_acls({make_acl(kAclRead)}), Errors{kClusterAuthorizationFailed});
    EXPECT_EQ(client.call_broker(DeleteAclsRequest{{AclFilter{}}}).results.at(0).error,
              kClusterAuthorizationFailed);
    const AlterUserScramCredentialsRequest deletion{{{"root", kSha256Mechanism}}};
    EXPECT_EQ(client.call_broker(deletion).results.at(0).error, kClusterAuthorizationFailed);
  }
  EXPECT_TRUE(backend.user_changes.empty());
}

TEST_F(UserAdmin, DescriptionsAndElectionsNeedRightOnCluster) {
  backend.accounts["root"].grants = {{ResourceKind::kTopic, "", Right::kAdminister}};
  ++backend.generation;
  EXPECT_EQ(client.call_broker(DescribeAclsRequest{}).error, kClusterAuthorizationFailed);
  EXPECT_EQ(client.call_broker(DescribeUserScramCredentialsRequest{}).error,
            kClusterAuthorizationFailed);
  EXPECT_EQ(client.call_broker(DescribeLogDirsRequest{}).error, kClusterAuthorizationFailed);
  EXPECT_EQ(client.call_broker(ElectLeadersRequest{}).error, kClusterAuthorizationFailed);
}

TEST_F(UserAdmin, DoesNotReportDeletionFromStaleMetadata) {
  backend.has_control_quorum = false;
  EXPECT_EQ(client.call_broker(DeleteAclsRequest{{make_filter(kAclAny)}}).results.at(0).error,
            kRequestTimedOut);
}

TEST_F(UserAdmin, RefusesMalformedCredentials) {
  const Buffer bytes = Buffer::copy_from(to_bytes(std::string(32, 'x')));
  const AlterUserScramCredentialsRequest request{{{"a", kSha512Mechanism}, {"b", 3}},
                                                 {{{"a", kSha256Mechanism}, 4096, bytes, bytes},
                                                  {{"c", kSha512Mechanism}, 4096, bytes, bytes},
                                                  {{"d", kSha256Mechanism}, 4096, bytes, bytes}}};
  Errors errors;
  for (const auto& result : client.call_broker(request).results) errors.push_back(result.error);
  EXPECT_EQ(errors, (Errors{kDuplicateResource, kUnsupportedSaslMechanism, kUnacceptableCredential,
                            kNoError}));
  EXPECT_EQ(backend.user_changes.size(), 1);
}

TEST_F(UserAdmin, AutomaticTopicCreationNeedsRightToCreate) {
  backend.creates_topics = true;
  backend.accounts["root"].grants = {{ResourceKind::kTopic, "", Right::kWrite},
                                     {ResourceKind::kTopic, "own", Right::kCreate}};
  ++backend.generation;
  std::vector<MetadataRequestTopic> queries{{.name = "other"}};
  EXPECT_EQ(client.call_broker(MetadataRequest{queries, true}).topics.at(0).error,
            kTopicAuthorizationFailed);
  queries.push_back({.name = "own"});
  client.call_broker(MetadataRequest{queries, true});
  ASSERT_EQ(backend.changes.size(), 1);
  EXPECT_EQ(backend.changes[0].name, "own");
}

}  // namespace
}  // namespace vrlog::kafka
