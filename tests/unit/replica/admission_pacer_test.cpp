#include "replica/host/admission_pacer.h"

#include <gtest/gtest.h>

#include "environment/world.h"

namespace vrlog::replica {
namespace {

struct AdmissionPacing : testing::Test {
  void run_samples(double load, int requests_per_sample) {
    for (int sample_index = 0; sample_index < 20; ++sample_index) {
      for (int index = 0; index < requests_per_sample; ++index)
        pacer.record_request(first, 100, false);
      pacer.record_load(load, 100ms);
    }
  }

  bool is_request_held() {
    pacer.record_request(first, 100, true);
    return first.is_linked();
  }

  environment::World world;
  AdmissionPacer pacer{world.add_machine("node-1").start_process().get_loop()};
  int release_count = 0;
  AdmissionPacer::Waiter first{[this] { ++release_count; }};
  AdmissionPacer::Waiter second{[this] { ++release_count; }};
};

TEST_F(AdmissionPacing, NeedsSaturationAndManyRequests) {
  run_samples(2, 10'000);
  run_samples(0.8, 10'000);
  EXPECT_FALSE(is_request_held());
  run_samples(2, 1000);
  EXPECT_FALSE(is_request_held());
}

TEST_F(AdmissionPacing, ReleasesAllGroupsTogetherAndStopsForASingleGroup) {
  run_samples(5, 10'000);
  EXPECT_TRUE(is_request_held());
  world.run_for(290us);
  pacer.record_request(second, 100, true);
  EXPECT_EQ(release_count, 0);
  world.run_for(20us);
  EXPECT_EQ(release_count, 2);

  EXPECT_TRUE(is_request_held());
  world.run_for(290us);
  EXPECT_EQ(release_count, 2);
  world.run_for(20us);
  EXPECT_EQ(release_count, 3);
  EXPECT_FALSE(is_request_held());
}

TEST_F(AdmissionPacing, LargeRequestEndsTheWaitOfItsGroup) {
  run_samples(2, 10'000);
  EXPECT_TRUE(is_request_held());
  pacer.record_request(first, 100'000, false);
  EXPECT_FALSE(first.is_linked());
}

}  // namespace
}  // namespace vrlog::replica
