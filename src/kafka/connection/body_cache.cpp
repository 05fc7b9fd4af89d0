#include "kafka/connection/body_cache.h"

namespace vrlog::kafka {
namespace {

constexpr std::size_t kMaxCachedSize = std::size_t{4} << 20U;

}  // namespace

void BodyCache::request_body(std::string key, absl::FunctionRef<BuildStep()> start_build,
                             Callback on_done) {
  discard_stale_bodies();
  if (const auto cached = bodies_.find(key); cached != bodies_.end())
    return on_done(cached->second);
  for (Build& build : builds_) {
    if (build.generation == generation_ && build.key == key)
      return build.callbacks.push_back(std::move(on_done));
  }
  Build build{.key = std::move(key), .generation = generation_, .run_step = start_build()};
  build.callbacks.push_back(std::move(on_done));
  if (const std::optional<Chunks> body = build.run_step())
    return finish_build(std::move(build), *body);
  builds_.push_back(std::move(build));
  if (builds_.size() == 1) schedule_step();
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
