#include "kafka/traffic_meter.h"

#include <gtest/gtest.h>

namespace vrlog::kafka {
namespace {

constexpr GroupId kPartition{kFirstUserTopic, 3};

TEST(TrafficMeterTest, KeepsLateHeavyClientAmongUnlimitedClientIds) {
  TrafficMeter meter;
  ClientIdentityPointer light;
  ClientIdentityPointer heavy;
  update_identity(heavy, "alice", "heavy");
  for (int index = 0; index < 100'000; ++index) {
    update_identity(light, "bob", std::to_string(index));
    meter.record_traffic(kPartition, light, {.fetched_bytes = 100});
    if (index >= 50'000 && index % 100 == 0) meter.record_traffic(kPartition, heavy, {100, 1});
  }
  const TrafficSample sample = meter.take_sample();
  EXPECT_EQ(sample.clients.size(), TrafficMeter::kMaxClientCount);
  const auto client = std::ranges::find(sample.clients, heavy, &ClientTraffic::identity);
  ASSERT_NE(client, sample.clients.end());
  EXPECT_EQ(client->traffic.appended_records, 500U);
  EXPECT_EQ(client->traffic.fetched_bytes, 0U);
  EXPECT_EQ(sample.users.at(light->user_hash).traffic.fetched_bytes, 10'000'000U);
  EXPECT_EQ(sample.partitions.at(kPartition).get_total_bytes(), 10'050'000U);
  EXPECT_TRUE(meter.take_sample().partitions.empty());
}

TEST(TrafficMeterTest, TruncatesClientIdAndReusesIdentity) {
  ClientIdentityPointer identity;
  update_identity(identity, "", std::string(30'000, 'a'));
  EXPECT_EQ(identity->client_id.size(), ClientIdentity::kMaxClientIdSize);
  const ClientIdentityPointer first = identity;
  update_identity(identity, "", std::string(30'000, 'a'));
  EXPECT_EQ(identity, first);
  update_identity(identity, "alice", std::string(30'000, 'a'));
  EXPECT_NE(identity->hash, first->hash);
}

}  // namespace
}  // namespace vrlog::kafka
