#include "kafka/connection/body_cache.h"

namespace vrlog::kafka {
namespace {

// It holds a Metadata response with all partitions of the largest cluster.
constexpr std::size_t kMaxCachedSize = std::size_t{8} << 20U;
// The pause is this multiple of the build's elapsed time, which grows with the machine's load.
constexpr int kPauseFactor = 9;
constexpr Duration kMaxPause = 2s;

}  // namespace

void BodyCache::request_body(std::string key, BuildStarter start_build, Callback on_done) {
  discard_stale_bodies();
  if (const auto cached = bodies_.find(key); cached != bodies_.end())
    return on_done(cached->second);
  for (Build& build : builds_) {
    if (build.generation == generation_ && build.key == key)
      return build.callbacks.push_back(std::move(on_done));
  }
  if (const auto next = next_builds_.find(key); next != next_builds_.end()) {
    next->second.start_build = std::move(start_build);
    return next->second.callbacks.push_back(std::move(on_done));
  }
  std::vector<Callback> callbacks;
  callbacks.push_back(std::move(on_done));
  begin_build(std::move(key), start_build, std::move(callbacks));
}

void BodyCache::begin_build(std::string key, BuildStarter& start_build,
                            std::vector<Callback> callbacks) {
  Build build{std::move(key), generation_, start_build(), std::move(callbacks)};
  if (const std::optional<Chunks> body = build.run_step())
    return finish_build(std::move(build), *body);
  next_builds_[build.key].pause_timer =
      loop_.create_timer([this, key = build.key] { end_pause(key); });
  builds_.push_back(std::move(build));
  if (builds_.size() > 1) return;
  first_build_start_time_ = loop_.get_monotonic_time();
  schedule_step();
}

void BodyCache::end_pause(const std::string& key) {
  auto entry = next_builds_.extract(key);
  NextBuild& next = entry.mapped();
  if (next.callbacks.empty()) return;
  discard_stale_bodies();
  begin_build(entry.key(), next.start_build, std::move(next.callbacks));
}

void BodyCache::discard_stale_bodies() {
  const std::uint64_t generation = backend_.get_metadata_generation();
  if (std::exchange(generation_, generation) == generation && cached_size_ <= kMaxCachedSize)
    return;
  bodies_.clear();
  cached_size_ = 0;
}

void BodyCache::schedule_step() {
  loop_.post_task(lifetime_.guard_callback([this] {
    const std::optional<Chunks> body = builds_.front().run_step();
    if (!body) return schedule_step();
    Build build = std::move(builds_.front());
    builds_.pop_front();
    const MonotonicTime now = loop_.get_monotonic_time();
    const Duration elapsed = now - std::exchange(first_build_start_time_, now);
    next_builds_.at(build.key).pause_timer->start_timer(
        std::min(kPauseFactor * elapsed, kMaxPause));
    if (!builds_.empty()) schedule_step();
    finish_build(std::move(build), *body);
  }));
}

void BodyCache::finish_build(Build build, const Chunks& body) {
  if (build.generation == generation_ && cached_size_ <= kMaxCachedSize) {
    cached_size_ += build.key.size();
    for (const Buffer& chunk : body) cached_size_ += chunk.size();
    bodies_[std::move(build.key)] = body;
  }
  for (Callback& on_done : build.callbacks) on_done(body);
}

}  // namespace vrlog::kafka
