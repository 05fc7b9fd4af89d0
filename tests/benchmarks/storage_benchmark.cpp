// storage_benchmark DIRECTORY: measures the shard store on the disk of DIRECTORY.
// A log for each replica is one ShardStore for each replica, all on one event loop.
#include <cmath>
#include <ctime>

#include "base/log.h"
#include "io/linux/linux_event_loop.h"
#include "storage/shard_store.h"
#include "storage/sharding.h"

namespace vrlog::storage {
namespace {

using Clock = std::chrono::steady_clock;

struct Scenario {
  std::uint32_t replica_count = 0;
  std::uint32_t log_count = 0;
  std::uint32_t writes_in_flight = 0;
  std::uint32_t entries_per_second = 0;
  std::uint32_t body_size = 0;
  std::uint32_t min_overlapping_write_size = 0;
};

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Applies each entry once it is durable, and takes the checkpoints that the store asks for.
class Shard final : public ShardListener {
 public:
  Shard(io::EventLoop& loop, RecoveredShard& recovered, Function<void(Duration)> on_durable)
      : store(loop, recovered, *this), on_durable_(std::move(on_durable)) {}

  void append_entry(GroupId group, const Buffer& body) {
    const format::Entry entry = format::make_entry(
        {.group = group, .op = ++last_ops_[group], .body = body}, format::kFormat1);
    pending_.push_back({store.append_entry(entry), Clock::now(), entry});
  }

  ShardStore store;

 private:
  struct PendingEntry {
    WalSequence sequence = 0;
    Clock::time_point start_time;
    format::Entry entry;
  };

  void handle_entries_durable(WalSequence sequence) override {
    for (; !pending_.empty() && pending_.front().sequence <= sequence; pending_.pop_front()) {
      const format::Entry& entry = pending_.front().entry;
      store.mark_applied(entry);
      applied_[entry.group] = entry.get_id();
      on_durable_(Clock::now() - pending_.front().start_time);
    }
  }
  void handle_checkpoint_needed(GroupId group) override {
    store.write_checkpoint(group, applied_[group], {}, {.version = format::kFormat1},
                           [this, group](format::CheckpointId id) {
                             store.write_state({.group = group, .checkpoint = id}, nullptr);
                           });
  }
  void handle_disk_full_changed(bool is_full) override { CHECK(!is_full); }
  void handle_backlog_cleared(GroupId /*group*/) override {}
  void handle_fatal_error(const Error& error) override { CHECK(false, "{}", error.message); }

  Function<void(Duration)> on_durable_;
  std::deque<PendingEntry> pending_;
  std::map<GroupId, Op> last_ops_;
  std::map<GroupId, format::EntryId> applied_;
};

class Benchmark {
 public:
  Benchmark(const std::string& path, Scenario scenario)
      : scenario_(scenario), loop_(io::create_event_loop().value()) {
    options_.path = path;
    options_.shard_count = scenario.log_count;
    options_.storage.wal_size = scenario.log_count > 6 ? 2 << 20 : 128 << 20;
    options_.storage.max_wal_writes_in_flight = scenario.writes_in_flight;
    options_.storage.min_overlapping_write_size = scenario.min_overlapping_write_size;
    options_.storage.reserve_file_size = 0;
  }

  void print_row() {
    CHECK(loop_->get_disk().create_directory(options_.path), "cannot create {}", options_.path);
    boot_shards();
    const Duration create_time = time_calls(scenario_.replica_count, &ShardStore::create_replica);
    const Duration view_change_time =
        time_calls(std::min(scenario_.replica_count, 48U), &ShardStore::write_state);
    close_shards();
    const Duration clean_boot_time = boot_shards();
    const std::clock_t start_cpu = std::clock();
    append_entries();
    const double core_count = static_cast<double>(std::clock() - start_cpu) / CLOCKS_PER_SEC / 2;
    std::ranges::sort(latencies_);
    std::uint64_t write_count = 0;
    for (const auto& shard : shards_) write_count += shard->store.get_statistics().wal_write_count;
    fmt::print(
        "| {} | {} | {} | {} | {} | {:.2f} | {:.2f} | {} | {:.2f} | {:.1f} | {:.1f} | {:.0f} | "
        "{:.0f} |\n",
        scenario_.replica_count, scenario_.log_count, scenario_.writes_in_flight,
        scenario_.entries_per_second, scenario_.body_size,
        to_milliseconds(latencies_[latencies_.size() / 2]),
        to_milliseconds(latencies_[latencies_.size() * 99 / 100]), write_count / 2, core_count,
        to_milliseconds(create_time), to_milliseconds(view_change_time),
        to_milliseconds(boot_shards()), to_milliseconds(clean_boot_time));
    shards_.clear();
    CHECK(remove_tree(loop_->get_disk(), options_.path));
  }

 private:
  // Any previous stores stop without closing, as after SIGKILL.
  Duration boot_shards() {
    shards_.clear();
    loop_ = io::create_event_loop().value();
    const Clock::time_point start_time = Clock::now();
    DataDirectory directory = inspect_directory(loop_->get_disk(), options_).value();
    CHECK(start_directory(*loop_, directory));
    for (RecoveredShard& shard : directory.shards) {
      shards_.push_back(std::make_unique<Shard>(*loop_, shard, [this](Duration latency) {
        latencies_.push_back(latency);
        count_completion();
      }));
    }
    return Clock::now() - start_time;
  }

  void close_shards() {
    pending_count_ = shards_.size();
    for (const auto& shard : shards_) shard->store.close_store([this] { count_completion(); });
    loop_->run_until_stopped();
  }

  void count_completion() {
    if (--pending_count_ == 0) loop_->request_stop();
  }

  Duration time_calls(std::uint32_t count,
                      void (ShardStore::*method)(const format::DurableState&, Task)) {
    const Clock::time_point start_time = Clock::now();
    pending_count_ = count;
    for (std::uint32_t index = 0; index < count; ++index) {
      const std::uint32_t partition = index * (scenario_.replica_count / count);
      (shards_[get_shard_index({kFirstUserTopic, partition}, shards_.size())]->store.*method)(
          {.group = {kFirstUserTopic, partition}}, [this] { count_completion(); });
    }
    loop_->run_until_stopped();
    return Clock::now() - start_time;
  }

  // Two seconds of Poisson arrivals.
  void append_entries() {
    const Buffer body = Buffer::copy_from(to_bytes(std::string(scenario_.body_size, 'x')));
    std::uint32_t remaining_count = pending_count_ = 2 * scenario_.entries_per_second;
    Clock::time_point next_time = Clock::now();
    std::unique_ptr<io::Timer> timer;
    timer = loop_->create_timer([&] {
      for (const auto now = Clock::now(); remaining_count > 0 && next_time <= now;
           --remaining_count) {
        const std::uint64_t random = loop_->generate_random();
        const auto partition = static_cast<std::uint32_t>(random % scenario_.replica_count);
        shards_[get_shard_index({kFirstUserTopic, partition}, shards_.size())]->append_entry(
            {kFirstUserTopic, partition}, body);
        const double uniform = static_cast<double>((random >> 32U) + 1) * 0x1p-32;
        next_time += Duration(std::lround(-std::log(uniform) * 1e9 / scenario_.entries_per_second));
      }
      if (remaining_count > 0) timer->start_timer(next_time - Clock::now());
    });
    timer->start_timer({});
    loop_->run_until_stopped();
  }

  Scenario scenario_;
  DirectoryOptions options_;
  std::unique_ptr<io::LinuxEventLoop> loop_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::vector<Duration> latencies_;
  std::uint32_t pending_count_ = 0;
};

}  // namespace
}  // namespace vrlog::storage

int main(int argument_count, char** arguments) {
  using vrlog::storage::Benchmark;
  if (argument_count != 2) {
    fmt::print(stderr, "usage: storage_benchmark DIRECTORY\n");
    return 2;
  }
  vrlog::set_log_level(vrlog::LogLevel::kWarning);
  vrlog::io::raise_descriptor_limit();
  const std::string path = fmt::format("{}/storage-benchmark", arguments[1]);
  fmt::print(
      "| Replicas | Logs | In flight | Entries/s | Bytes | p50 ms | p99 ms | Writes/s | Cores | "
      "Create ms | View change ms | Boot ms | Clean boot ms |\n");
  for (const std::uint32_t rate : {7'500, 100'000}) {
    for (const std::uint32_t replica_count : {6, 1'000}) {
      Benchmark(path, {replica_count, 1, 2, rate, 170}).print_row();
      Benchmark(path, {replica_count, replica_count, 2, rate, 170}).print_row();
    }
  }
  for (const auto& [writes_in_flight, min_size] :
       {std::pair{1U, 0U}, {2, 0}, {4, 0}, {8, 0}, {2, 128 << 10}}) {
    fmt::print("min_overlapping_write_size={}\n", min_size);
    Benchmark(path, {24, 1, writes_in_flight, 7'500, 170, min_size}).print_row();
    Benchmark(path, {24, 1, writes_in_flight, 100'000, 1'700, min_size}).print_row();
    Benchmark(path, {24, 1, writes_in_flight, 4'000, 128 << 10, min_size}).print_row();
  }
  return 0;
}
