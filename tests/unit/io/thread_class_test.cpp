#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>

#include <future>
#include <latch>

#include "io/linux/linux_network.h"

namespace vrlog::io {
namespace {

TEST(ThreadClassTest, ComputationLowersPriorityOfItsThreadOnly) {
  // A thread under any other policy keeps its priority.
  const int increment = ::sched_getscheduler(0) == SCHED_OTHER ? 5 : 0;
  const int nice_value = ::getpriority(PRIO_PROCESS, 0);
  std::promise<int> worker_nice_value;
  WorkerPool pool("test", 1, ThreadClass::kComputation);
  pool.enqueue_task([&] { worker_nice_value.set_value(::getpriority(PRIO_PROCESS, 0)); });
  EXPECT_EQ(worker_nice_value.get_future().get(), std::min(nice_value + increment, 19));
  EXPECT_EQ(::getpriority(PRIO_PROCESS, 0), nice_value);
}

TEST(ThreadClassTest, BurstOfPeerHandshakesOverflowsToDefaultPriority) {
  std::latch release(1);
  NetworkWorkers workers;
  EXPECT_EQ(&workers.select_handshake_pool(StreamKind::kPeer), &workers.peer_handshakes);
  for (int index = 0; index < 100; ++index) {
    workers.select_handshake_pool(StreamKind::kPeer).enqueue_task([&] { release.wait(); });
  }
  EXPECT_LE(workers.peer_handshakes.count_waiting_tasks(), 16);
  EXPECT_GE(workers.peer_handshake_overflow.count_waiting_tasks(), 80);
  release.count_down();
}

TEST(WorkerPoolTest, OverdueTaskYieldsToLaterOnesForLimitedTime) {
  std::latch release(1);
  std::latch done(4);
  std::string order;
  WorkerPool pool("test", 1);
  pool.enqueue_urgent_task([&] { release.wait(); });
  const auto add_task = [&](char name, Duration timeout) {
    const auto task = [&, name] {
      order += name;
      done.count_down();
    };
    pool.enqueue_task(task, std::chrono::steady_clock::now() + timeout);
  };
  add_task('a', -2min);
  add_task('b', -2s);
  add_task('c', -1s);
  add_task('d', 1h);
  release.count_down();
  done.wait();
  EXPECT_EQ(order, "adbc");
}

}  // namespace
}  // namespace vrlog::io
