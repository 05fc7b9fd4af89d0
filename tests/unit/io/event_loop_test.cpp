#include <future>
#include <numeric>
#include <thread>

#include "io/background_job.h"
#include "loop_fixture.h"

namespace vrlog::io {
namespace {

using testing::ElementsAre;

class EventLoopTest : public testing::Test {
 protected:
  std::unique_ptr<LinuxEventLoop> loop = create_event_loop().value();
  std::vector<int> events;
};

TEST_F(EventLoopTest, RunsTimersInDeadlineOrderAndNeverEarly) {
  const MonotonicTime start = loop->get_monotonic_time();
  const auto cancelled = loop->create_timer([&] { events.push_back(0); });
  std::unique_ptr<Timer> self_destroying = loop->create_timer([&] {
    self_destroying.reset();
    events.push_back(1);
  });
  const auto postponed = loop->create_timer([&] {
    events.push_back(2);
    loop->request_stop();
  });
  postponed->start_timer(1ms);
  cancelled->start_timer(2ms);
  self_destroying->start_timer(3ms);
  postponed->start_timer(20ms);
  cancelled->cancel_timer();
  loop->run_until_stopped();
  EXPECT_THAT(events, ElementsAre(1, 2));
  EXPECT_GE(loop->get_monotonic_time() - start, 20ms);
}

TEST_F(EventLoopTest, RunsNestedDeferredTasksBeforeNextIteration) {
  loop->post_task([&] {
    loop->post_task([&] {
      events.push_back(3);
      loop->request_stop();
    });
    loop->defer_task([&] { loop->defer_task([&] { events.push_back(2); }); });
    loop->defer_task([&] { events.push_back(1); });
  });
  loop->run_until_stopped();
  EXPECT_THAT(events, ElementsAre(1, 2, 3));
}

TEST_F(EventLoopTest, RunsStepsOfBackgroundJobsInTurnAfterOtherTasks) {
  loop->post_task([&] {
    for (const int job : {1, 2}) {
      loop->start_background_job([&, job, step_count = 0]() mutable {
        events.push_back(job);
        if (events.size() == 5) loop->request_stop();
        return ++step_count < 2;
      });
    }
    loop->defer_task([&] { events.push_back(0); });
  });
  loop->run_until_stopped();
  EXPECT_THAT(events, ElementsAre(0, 1, 2, 1, 2));
}

TEST_F(EventLoopTest, RunsTimersAndDeferredTasksBesideEndlessBackgroundJob) {
  const auto timer = loop->create_timer([&] { loop->request_stop(); });
  BackgroundJob job(*loop, [&] {
    if (events.empty()) loop->defer_task([&] { timer->start_timer(1ms); });
    events = {1};
    return true;
  });
  job.start_job();
  loop->run_until_stopped();
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(EventLoopTest, RestartsBackgroundJobInsideStepAndCancelsDestroyedOne) {
  std::optional<BackgroundJob> job;
  job.emplace(*loop, [&] {
    events.push_back(1);
    job->start_job();
    if (events.size() == 2) {
      job.reset();
      loop->request_stop();
    }
    return false;
  });
  job->start_job();
  job->start_job();
  loop->run_until_stopped();
  EXPECT_THAT(events, ElementsAre(1, 1));
}

TEST_F(EventLoopTest, LosesNoWakeupBetweenTwoLoops) {
  const auto other_loop = create_event_loop().value();
  const std::jthread thread([&] { other_loop->run_until_stopped(); });
  int round_count = 0;
  const std::function<void()> start_round = [&] {
    if (++round_count < 5000) return other_loop->post_task([&] { loop->post_task(start_round); });
    loop->request_stop();
    other_loop->request_stop();
  };
  start_round();
  loop->run_until_stopped();
  EXPECT_EQ(round_count, 5000);
}

TEST_F(EventLoopTest, DiskQueueRunsJobsInOrder) {
  const auto queue = loop->create_disk_queue(DiskPriority::kAgreement);
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  int next_value = 0;
  for (std::size_t index = 0; index < expected.size(); ++index) {
    queue->submit_job([&](Disk&) { return next_value++; },
                      [&](int value) { events.push_back(value); });
  }
  ASSERT_TRUE(run_loops_until({loop.get()}, [&] { return events.size() == expected.size(); }));
  EXPECT_EQ(events, expected);
}

TEST_F(EventLoopTest, BlockedDiskQueueDelaysNeitherOthersNorItsDestruction) {
  std::promise<void> started;
  std::promise<void> released;
  const auto record_event = [&](int value) { events.push_back(value); };
  auto blocked = loop->create_disk_queue(DiskPriority::kBackground);
  blocked->submit_job(
      [&](Disk&) {
        started.set_value();
        released.get_future().wait();
        return 1;
      },
      record_event);
  blocked->submit_job([](Disk&) { return 2; }, record_event);
  started.get_future().wait();
  const auto other = loop->create_disk_queue(DiskPriority::kBackground);
  other->submit_job([](Disk&) { return 3; }, record_event);
  EXPECT_TRUE(run_loops_until({loop.get()}, [&] { return !events.empty(); }));
  blocked.reset();
  released.set_value();
  run_loops_until({loop.get()}, [&] { return events.size() > 1; }, 20ms);
  loop.reset();
  EXPECT_THAT(events, ElementsAre(3));
}

class WriteTest : public testing::TestWithParam<WriteMethod> {};

TEST_P(WriteTest, CompletesMoreWritesThanQueueDepthAndReportsErrors) {
  constexpr std::size_t kBlockCount = 40;
  const TemporaryDirectory directory;
  const auto loop = create_event_loop({.write_method = GetParam()}).value();
  const std::string path = directory.get_path("wal");
  const OpenOptions options{
      .is_writable = true, .should_create = true, .is_direct = true, .is_synchronous = true};
  const std::shared_ptr<File> file = loop->get_disk().open_file(path, options).value();
  const std::shared_ptr<File> read_only_file = loop->get_disk().open_file(path, {}).value();

  const std::string expected = make_pattern(kBlockCount * kBlockSize);
  const std::shared_ptr<std::uint8_t[]> memory(
      static_cast<std::uint8_t*>(std::aligned_alloc(kBlockSize, expected.size())), std::free);
  std::ranges::copy(expected, memory.get());
  const Buffer blocks(memory, expected.size());
  std::size_t success_count = 0;
  for (std::size_t position = 0; position < expected.size(); position += kBlockSize) {
    loop->start_write(file, position, blocks.slice(position, kBlockSize),
                      [&](Result<> result) { success_count += result ? 1 : 0; });
  }
  Result<> refusal;
  loop->start_write(read_only_file, 0, blocks, [&](Result<> result) { refusal = result; });
  ASSERT_TRUE(
      run_loops_until({loop.get()}, [&] { return success_count == kBlockCount && !refusal; }));
  EXPECT_THAT(refusal.error().message, testing::HasSubstr(path));

  std::vector<std::uint8_t> actual(expected.size() + 1);
  actual.resize(read_only_file->read_at(0, actual).value());
  EXPECT_TRUE(to_string_view(actual) == expected);
}

INSTANTIATE_TEST_SUITE_P(Methods, WriteTest,
                         testing::Values(WriteMethod::kThreads, WriteMethod::kIoUring));

}  // namespace
}  // namespace vrlog::io
