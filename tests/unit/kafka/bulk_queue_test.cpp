#include "kafka/bulk_queue.h"

#include <gtest/gtest.h>

namespace vrlog::kafka {
namespace {

constexpr std::size_t kRequestSize = 1'000'000;

struct BulkQueueTest : testing::Test {
  // Reports 1,000 light appends in each interval.
  void report_intervals(int interval_count, std::uint64_t delayed_count,
                        std::int64_t light_size = 0) {
    for (int index = 0; index < interval_count; ++index) {
      now += BulkWindow::kAdjustmentInterval;
      queue.record_traffic({1000, delayed_count, 1ms, light_size * BulkWindow::kAdjustmentInterval},
                           now);
    }
  }

  // Returns how long the next request waits after one that took 2 ms.
  Duration measure_idle_time() {
    const BulkQueue::RequestId first_id = queue.add_request(kRequestSize, [] {});
    const BulkQueue::RequestId second_id = queue.add_request(kRequestSize, [] {});
    EXPECT_EQ(queue.admit_request(first_id, now), std::nullopt);
    now += 2ms;
    queue.remove_request(first_id, now);
    const Duration idle_time = queue.admit_request(second_id, now).value_or(now) - now;
    queue.remove_request(second_id, now);
    return idle_time;
  }

  BulkQueue queue;
  MonotonicTime now;
};

TEST_F(BulkQueueTest, PacesRequestsWhileLightAppendsAreDelayed) {
  report_intervals(20, 10);
  EXPECT_EQ(measure_idle_time(), 0ms);
  report_intervals(20, 11);
  EXPECT_EQ(measure_idle_time(), 6ms);
  report_intervals(20, 0);
  EXPECT_EQ(measure_idle_time(), 0ms);
}

TEST_F(BulkQueueTest, DoesNotPaceForRareLightAppends) {
  report_intervals(20, 1000);
  now += 1s;
  EXPECT_EQ(measure_idle_time(), 0ms);
}

TEST_F(BulkQueueTest, AdmitsAsManyBytesAsLightProducersHaveInFlight) {
  report_intervals(20, 1000, 5 * kRequestSize);
  int admitted_count = 0;
  while (!queue.admit_request(queue.add_request(kRequestSize, [] {}), now)) ++admitted_count;
  EXPECT_EQ(admitted_count, 5);
}

TEST_F(BulkQueueTest, AbandonedRequestPassesItsTurnOn) {
  bool has_turn = false;
  const BulkQueue::RequestId first_id = queue.add_request(kRequestSize, [] {});
  const BulkQueue::RequestId second_id = queue.add_request(kRequestSize, [&] { has_turn = true; });
  EXPECT_EQ(queue.admit_request(second_id, now), MonotonicTime::max());
  queue.remove_request(first_id, now);
  EXPECT_TRUE(has_turn);
  EXPECT_EQ(queue.admit_request(second_id, now), std::nullopt);
}

}  // namespace
}  // namespace vrlog::kafka
