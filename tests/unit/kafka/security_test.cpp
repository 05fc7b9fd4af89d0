#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "kafka/security/sasl_client.h"
#include "kafka/security/scram.h"
#include "test_broker.h"

namespace vrlog::kafka {
namespace {

constexpr const char* kUser = "user,name=1";

Account make_account(std::string_view password) {
  return {
      derive_keys(ScramHash::kSha256, password, "salt", 4096),
      derive_keys(ScramHash::kSha512, password, "salt", 4096),
      {{ResourceKind::kTopic, "tru", Right::kWrite}, {ResourceKind::kGroup, "own", Right::kRead}}};
}

class Security : public testing::TestWithParam<const char*>, public TestBroker {
 protected:
  Security() : TestBroker({.requires_authentication = true}) {
    backend.accounts[kUser] = make_account("password");
  }

  // A takeover precedes each token, so every stage of the exchange is exported.
  KafkaError authenticate_user(TestClient& target, const char* user_name, const char* password) {
    SaslClient sasl(GetParam(), user_name, password, "nonce", key_cache);
    EXPECT_EQ(target.call_broker(SaslHandshakeRequest{GetParam()}).error, kNoError);
    for (std::optional token = sasl.make_first_token(); token;) {
      run_takeover();
      const auto response =
          target.call_broker(SaslAuthenticateRequest{Buffer::copy_from(to_bytes(*token))});
      if (response.error != kNoError) return response.error;
      token = sasl.make_next_token(to_string_view(response.token)).value();
    }
    return kNoError;
  }

  KafkaError append_record() {
    return get_first_partition(client.call_broker(make_produce(0, "value"))).error;
  }

  TestClient client{*this};
  std::shared_ptr<ScramKeyCache> key_cache = std::make_shared<ScramKeyCache>();
};

INSTANTIATE_TEST_SUITE_P(Mechanisms, Security, testing::Values(kPlain, kScramSha256, kScramSha512));

TEST_P(Security, QuotaRequestsNeedRightOnCluster) {
  ASSERT_EQ(authenticate_user(client, kUser, "password"), kNoError);
  const AlterClientQuotasRequest request{{{{{"user", kUser}}, {{"request_rate", 1}}}}};
  EXPECT_EQ(client.call_broker(DescribeClientQuotasRequest{}).error, kClusterAuthorizationFailed);
  EXPECT_EQ(client.call_broker(request).entries.at(0).error, kClusterAuthorizationFailed);
  EXPECT_TRUE(backend.quota_changes.empty());
  backend.accounts[kUser].grants.push_back({ResourceKind::kCluster, "", Right::kAdminister});
  ++backend.generation;
  EXPECT_EQ(client.call_broker(request).entries.at(0).error, kNoError);
}

TEST_P(Security, GrantsOnlyListedRights) {
  backend.topics.push_back({kFirstUserTopic + 1, "secret", 1});
  ASSERT_EQ(authenticate_user(client, kUser, "password"), kNoError);
  run_takeover();
  EXPECT_EQ(append_record(), kNoError);
  const auto topics = client.call_broker(MetadataRequest{.includes_topic_operations = true}).topics;
  ASSERT_EQ(topics.size(), 1);
  // WRITE, DESCRIBE and DESCRIBE_CONFIGS.
  EXPECT_EQ(topics[0].authorized_operations, 0b101'0001'0000);
  const FetchRequest fetch{.topics = {{kTopic, {7, kFirstUserTopic.value}, {{0}}}}};
  EXPECT_EQ(get_first_partition(client.call_broker(fetch)).error, kTopicAuthorizationFailed);
  EXPECT_EQ(
      client.call_broker(DeleteTopicsRequest{.topics = {{.name = kTopic}}}).results.at(0).error,
      kTopicAuthorizationFailed);
  EXPECT_EQ(client.call_broker(CreateTopicsRequest{{{"new"}}}).results.at(0).error,
            kTopicAuthorizationFailed);
  EXPECT_EQ(client.call_broker(OffsetFetchRequest{"own-group"}).error, kNoError);
  EXPECT_EQ(client.call_broker(JoinGroupRequest{"other"}).error, kGroupAuthorizationFailed);
  EXPECT_EQ(client.call_broker(DeleteGroupsRequest{{"own-group"}}).groups.at(0).error,
            kGroupAuthorizationFailed);

  backend.accounts[kUser].grants.clear();
  ++backend.generation;
  EXPECT_EQ(append_record(), kTopicAuthorizationFailed);
}

TEST_P(Security, NewPasswordEndsEarlierSessions) {
  ASSERT_EQ(authenticate_user(client, kUser, "password"), kNoError);
  backend.accounts[kUser] = make_account("changed");
  ++backend.generation;
  TestClient other(*this);
  ASSERT_EQ(authenticate_user(other, kUser, "changed"), kNoError);
  client.send_request(make_produce(0, "value"));
  EXPECT_TRUE(client.wait_until_closed());
  EXPECT_EQ(other.get_end_offset(0), 0);

  backend.accounts.clear();
  ++backend.generation;
  other.send_request(MetadataRequest{});
  EXPECT_TRUE(other.wait_until_closed());
  EXPECT_TRUE(client.frames.empty() && other.frames.empty());
}

TEST_P(Security, RefusesWrongPasswordAndUnknownUser) {
  for (const char* user_name : {kUser, "unknown"}) {
    TestClient other(*this);
    EXPECT_EQ(authenticate_user(other, user_name, ""), kSaslAuthenticationFailed);
    EXPECT_TRUE(other.wait_until_closed());
  }
}

TEST_P(Security, ClientsShareOnlyTheKeysOfTheSamePassword) {
  for (const auto& [password, expected_error] : {std::pair{"password", kNoError},
                                                 {"other", kSaslAuthenticationFailed},
                                                 {"password", kNoError}}) {
    TestClient other(*this);
    EXPECT_EQ(authenticate_user(other, kUser, password), expected_error);
  }
  EXPECT_EQ(key_cache->size(), std::string_view(GetParam()) == kPlain ? 0 : 2);
}

TEST_P(Security, AcceptsBareTokensAfterHandshakeVersionZero) {
  SaslClient sasl(GetParam(), kUser, "password", "nonce");
  client.call_broker(SaslHandshakeRequest{GetParam()}, 0);
  for (std::optional token = sasl.make_first_token(); token;) {
    BufferBuilder frame;
    append_frame(frame, [&] { frame.append(to_bytes(*token)); });
    client.stream->write_bytes(frame);
    token = sasl.make_next_token(to_string_view(client.receive_frame()).substr(4)).value();
  }
  EXPECT_EQ(append_record(), kNoError);
}

TEST_P(Security, ServesNothingBeforeAuthentication) {
  TestClient reader(*this);
  TestClient silent_client(*this);
  client.call_broker(SaslHandshakeRequest{GetParam()});
  client.send_request(make_produce(0, "value"));
  reader.send_request(MetadataRequest{});
  EXPECT_TRUE(client.wait_until_closed() && reader.wait_until_closed());
  EXPECT_TRUE(client.frames.empty() && reader.frames.empty());
  EXPECT_FALSE(silent_client.wait_until_closed(9s));
  EXPECT_TRUE(silent_client.wait_until_closed(3s));
}

TEST(Scram, MatchesExampleOfRfc7677) {
  std::string salt;
  ASSERT_TRUE(absl::Base64Unescape("W22ZaJ0SNY7soEsUEjb6gQ==", &salt));
  const ScramKeys keys = derive_keys(ScramHash::kSha256, "pencil", salt, 4096);
  ScramExchange exchange;
  EXPECT_EQ(exchange.read_first_message("n,,n=user,r=rOprNGfwEbeRWgbNEkqO").value(), "user");
  exchange.make_challenge(keys, "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0");
  const auto signature =
      exchange.verify_final_message(ScramHash::kSha256, keys,
                                    "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,"
                                    "p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=");
  EXPECT_EQ(signature.value(), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
}

}  // namespace
}  // namespace vrlog::kafka
