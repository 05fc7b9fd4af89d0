#pragma once

#include "kafka/security/scram.h"
#include "test_broker.h"

namespace vrlog::kafka {

// Creates a user with every right, and authenticates client as that user.
inline void authenticate_administrator(TestBroker& broker, TestClient& client,
                                       const std::string& user_name) {
  Account& account = broker.backend.accounts[user_name];
  account.sha256 = derive_keys(ScramHash::kSha256, "password", "salt", 1);
  for (const Right right : {Right::kRead, Right::kWrite, Right::kAdminister, Right::kDescribe})
    account.grants.push_back({ResourceKind::kCluster, "", right});
  client.call_broker(SaslHandshakeRequest{kPlain});
  const std::string token = fmt::format("{0}{1}{0}password", '\0', user_name);
  CHECK(client.call_broker(SaslAuthenticateRequest{Buffer::copy_from(to_bytes(token))}).error ==
        kNoError);
}

}  // namespace vrlog::kafka
