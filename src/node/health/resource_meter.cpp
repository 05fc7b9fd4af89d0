#include "node/health/resource_meter.h"

#include <numeric>

#include "storage/aligned_buffer.h"

namespace vrlog::node {
namespace {

// Its content has no meaning.
constexpr const char* kProbeFileSuffix = "/disk-probe";
// In heartbeat intervals.
constexpr int kDiskSampleLifetime = 6;

std::optional<std::uint32_t> to_microseconds(std::optional<Duration> latency) {
  if (!latency) return std::nullopt;
  return std::min<std::int64_t>(*latency / 1us, UINT32_MAX);
}

Result<> write_probe_file(io::Disk& disk, const std::string& path) {
  const auto file = TRY(disk.open_file(
      path,
      {.is_writable = true, .should_create = true, .is_direct = true, .is_synchronous = true}));
  const storage::AlignedBuffer block(io::kBlockSize);
  std::ranges::fill(block.get_bytes(), 0);
  return file->write_at(0, block.get_bytes());
}

}  // namespace

void ResourceMeter::record_tick(MonotonicTime now) {
  max_timer_latency_ =
      std::max(max_timer_latency_, now - tick_time_.value_or(now) - options_.tick_interval);
  tick_time_ = now;
}

void ResourceMeter::start_sample(bool should_probe_disk) {
  timer_latencies_.add_weighted_sample(std::exchange(max_timer_latency_, {}),
                                       options_.heartbeat_interval);
  if (std::exchange(is_sampling_, true)) return;
  shards_.query_all(&read_counters, [this, should_probe_disk](const std::vector<Counters>& shards) {
    is_sampling_ = false;
    finish_sample(shards, should_probe_disk);
  });
}

ResourceMeter::Counters ResourceMeter::read_counters(Shard& shard) {
  const net::PeerStatistics network = shard.get_network().get_statistics();
  Counters counters{.transferred_bytes = network.sent_bytes + network.received_bytes +
                                         shard.get_server().get_statistics().fetched_byte_count};
  if (shard.get_replicas() == nullptr) return counters;
  shard.get_replicas()->for_each_set([&](replica::ReplicaSet& set) {
    std::ranges::copy(set.list_heartbeat_peers(), std::back_inserter(counters.peers));
    const LatencyHistogram& writes = set.get_context().store.get_statistics().wal_write_latency;
    counters.write_count +=
        static_cast<std::int64_t>(std::reduce(writes.buckets.begin(), writes.buckets.end()));
    counters.write_duration += writes.sum;
  });
  return counters;
}

void ResourceMeter::finish_sample(const std::vector<Counters>& shards, bool should_probe_disk) {
  Counters total{.time = shards_.loop.get_monotonic_time()};
  peers_.clear();
  for (const Counters& shard : shards) {
    total.transferred_bytes += shard.transferred_bytes;
    total.write_count += shard.write_count;
    total.write_duration += shard.write_duration;
    peers_.insert(shard.peers.begin(), shard.peers.end());
  }
  if (!totals_.empty() && total.write_count > totals_.back().write_count) {
    record_disk_latency((total.write_duration - totals_.back().write_duration) /
                        (total.write_count - totals_.back().write_count));
  } else if (should_probe_disk) {
    probe_disk();
  }
  totals_.push_back(total);
  if (std::ssize(totals_) > LatencyWindow::kSize) totals_.pop_front();
}

void ResourceMeter::probe_disk() {
  const ShardReplicas* replicas = shards_.shards.front()->get_replicas();
  if (replicas == nullptr || std::exchange(is_probing_, true)) return;
  std::vector<std::string> directories;
  replicas->for_each_set(
      [&](replica::ReplicaSet& set) { directories.push_back(set.get_volume().get_path()); });
  probe_queue_->submit_job(
      [path = directories[probe_count_++ % directories.size()] + kProbeFileSuffix](io::Disk& disk) {
        return write_probe_file(disk, path);
      },
      [this, start_time = shards_.loop.get_monotonic_time()](const Result<>& result) {
        is_probing_ = false;
        if (result) record_disk_latency(shards_.loop.get_monotonic_time() - start_time);
      });
}

void ResourceMeter::record_disk_latency(Duration latency) {
  disk_latencies_.add_weighted_sample(latency, options_.heartbeat_interval);
  disk_sample_time_ = shards_.loop.get_monotonic_time();
}

HealthReport ResourceMeter::make_report(MonotonicTime now) const {
  HealthReport report{.send_time_us = now.time_since_epoch() / 1us,
                      .timer_latency_us = to_microseconds(timer_latencies_.get_latency())};
  if (now < disk_sample_time_ + kDiskSampleLifetime * options_.heartbeat_interval)
    report.disk_latency_us = to_microseconds(disk_latencies_.get_latency());
  if (!totals_.empty()) {
    report.bytes_per_second =
        (totals_.back().transferred_bytes - totals_.front().transferred_bytes) * 1000 /
        std::max<std::int64_t>((totals_.back().time - totals_.front().time) / 1ms, 1);
  }
  return report;
}

}  // namespace vrlog::node
