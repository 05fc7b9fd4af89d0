// Compares the WriteMethods in the current directory; see journal/design/durable-write-path.md.
#include <benchmark/benchmark.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include "io/linux/descriptor.h"
#include "io/linux/linux_event_loop.h"

namespace vrlog::io {
namespace {

constexpr std::size_t kFileSize = std::size_t{4} << 20U;

class WalWriter {
 public:
  explicit WalWriter(std::int64_t method)
      : loop_(create_event_loop({.write_method = static_cast<WriteMethod>(method)}).value()) {
    const std::string path = fmt::format("io_benchmark.{}", loop_->generate_random());
    file_ = loop_->get_disk().open_file(path, {true, true, true, true}).value();
    CHECK(loop_->get_disk().remove_path(path));
    const std::shared_ptr<std::uint8_t[]> memory(
        static_cast<std::uint8_t*>(std::aligned_alloc(kBlockSize, kFileSize)), std::free);
    std::fill_n(memory.get(), kFileSize, 1);
    blocks_ = Buffer(memory, kFileSize);
    CHECK(file_->write_at(0, blocks_));
  }

  // Returns the duration of the iteration that submits the write, and of the whole write.
  std::pair<Duration, Duration> write_block() {
    const MonotonicTime start = loop_->get_monotonic_time();
    Duration submission{};
    position_ = (position_ + kBlockSize) % kFileSize;
    loop_->start_write(file_, position_, blocks_.slice(0, kBlockSize), [this](Result<> result) {
      CHECK(result);
      loop_->request_stop();
    });
    loop_->defer_task(
        [&] { loop_->post_task([&] { submission = loop_->get_monotonic_time() - start; }); });
    loop_->run_until_stopped();
    return {submission, loop_->get_monotonic_time() - start};
  }

 private:
  std::unique_ptr<LinuxEventLoop> loop_;
  std::shared_ptr<File> file_;
  Buffer blocks_;
  std::uint64_t position_ = 0;
};

void report_quantiles(benchmark::State& state, const char* name, std::vector<Duration> samples) {
  std::ranges::sort(samples);
  for (const std::size_t per_mille : {500, 990, 999}) {
    state.counters[fmt::format("{}_p{}_us", name, per_mille / 10.0)] = {
        samples[samples.size() * per_mille / 1000] / std::chrono::duration<double, std::micro>(1),
        benchmark::Counter::kAvgThreads};
  }
}

void measure_durable_write(benchmark::State& state) {
  WalWriter writer(state.range(0));
  std::vector<Duration> submissions;
  std::vector<Duration> writes;
  for ([[maybe_unused]] auto iteration : state) {
    const auto [submission, write] = writer.write_block();
    submissions.push_back(submission);
    writes.push_back(write);
  }
  report_quantiles(state, "submit", submissions);
  report_quantiles(state, "write", writes);
}

// The time from SIGKILL until a peer sees the connection close, which starts a view change.
void measure_close_after_kill(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    std::array<int, 2> sockets{};
    CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()) == 0);
    const Descriptor socket(sockets[0]);
    char byte = 0;
    const pid_t child = ::fork();
    CHECK(child >= 0);
    if (child == 0) {
      WalWriter writer(state.range(0));
      writer.write_block();
      CHECK(::write(sockets[1], &byte, 1) == 1);
      ::pause();
    }
    ::close(sockets[1]);
    CHECK(::read(socket.get(), &byte, 1) == 1);
    const auto start = std::chrono::steady_clock::now();
    ::kill(child, SIGKILL);
    CHECK(::read(socket.get(), &byte, 1) == 0);
    state.SetIterationTime(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
    ::waitpid(child, nullptr, 0);
  }
}

BENCHMARK(measure_durable_write)
    ->ArgName("uses_threads")
    ->DenseRange(0, 1)
    ->Threads(1)
    ->Threads(6)
    ->Iterations(3000)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMicrosecond);
BENCHMARK(measure_close_after_kill)
    ->ArgName("uses_threads")
    ->DenseRange(0, 1)
    ->Iterations(10)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace vrlog::io
