#include "node/load_meter.h"

#include <gtest/gtest.h>

namespace vrlog::node {
namespace {

TEST(LoadMeter, ReportsOnlyTheLastInterval) {
  LoadMeter meter;
  std::array<kafka::ServerStatistics, 2> shards;
  shards[0].appended_record_count = 5000;
  shards[0].append_latency.record_latency(1s, 5000);
  meter.add_sample(MonotonicTime(10s), shards);

  shards[0].appended_record_count += 980;
  shards[0].append_latency.record_latency(100us, 980);
  shards[1].appended_record_count += 20;
  shards[1].append_latency.record_latency(1500us, 20);
  meter.add_sample(MonotonicTime(14s), shards);
  EXPECT_EQ(meter.add_load({}).records_per_second, 250);
  EXPECT_NEAR(meter.add_load({}).append_p99_us, 1536, 1);

  meter.add_sample(MonotonicTime(16s), shards);
  EXPECT_EQ(meter.add_load({}), control::NodeReport{.load = control::LoadSample{}});
}

TEST(LoadMeter, SamplesMoreOftenAfterBoot) {
  LoadMeter meter;
  std::array<kafka::ServerStatistics, 1> shards;
  MonotonicTime now(10s);
  meter.add_sample(now, shards);
  shards[0].appended_record_count = 100;
  meter.add_sample(now += 500ms, shards);
  EXPECT_EQ(meter.add_load({}).records_per_second, 200);

  for (int count = 0; count < 10; ++count) meter.add_sample(now += 2s, shards);
  EXPECT_FALSE(meter.is_sample_due(now + 500ms));
}

}  // namespace
}  // namespace vrlog::node
