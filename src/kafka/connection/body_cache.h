#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "base/lifetime.h"
#include "io/event_loop.h"
#include "kafka/backend.h"

namespace vrlog::kafka {

// A fleet of clients sends equal requests, so they share one encoded response body for as long as
// the metadata generation stays the same. A large body is built over several loop iterations.
// Its next build follows a pause, during which the requests for it accumulate, so that a burst of
// clients and frequent changes together take a bounded share of the loop.
class BodyCache {
 public:
  using Chunks = std::vector<Buffer>;
  // Each call does a bounded part of the work. The last one returns the body.
  using BuildStep = Function<std::optional<Chunks>()>;
  using BuildStarter = Function<BuildStep()>;
  using Callback = Function<void(const Chunks&)>;

  BodyCache(io::EventLoop& loop, const Backend& backend) : loop_(loop), backend_(backend) {}

  // on_done runs inside the call if the body is cached or takes one step.
  void request_body(std::string key, BuildStarter start_build, Callback on_done);

 private:
  struct Build {
    std::string key;
    std::uint64_t generation = 0;
    BuildStep run_step;
    std::vector<Callback> callbacks;
  };

  // Exists from the start of a build of several steps until the end of its pause.
  struct NextBuild {
    BuildStarter start_build;
    std::vector<Callback> callbacks;
    std::unique_ptr<io::Timer> pause_timer;
  };

  void discard_stale_bodies();
  void begin_build(std::string key, BuildStarter& start_build, std::vector<Callback> callbacks);
  void end_pause(const std::string& key);
  void schedule_step();
  void finish_build(Build build, const Chunks& body);

  io::EventLoop& loop_;
  const Backend& backend_;
  std::uint64_t generation_ = 0;
  absl::flat_hash_map<std::string, Chunks> bodies_;
  std::size_t cached_size_ = 0;
  // Only the first advances, so the others hold little memory.
  std::deque<Build> builds_;
  MonotonicTime first_build_start_time_;
  absl::flat_hash_map<std::string, NextBuild> next_builds_;
  Lifetime lifetime_;
};

}  // namespace vrlog::kafka
