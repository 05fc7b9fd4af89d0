#pragma once

#include <mutex>
#include <thread>

#include "cli/mirror/source_client.h"
#include "cli/mirror/target_cluster.h"

namespace vrlog::cli {

// Finds the topics that have an unavailable partition in the source or the target. It has clients
// of its own, so any one thread may use it.
class TopicProber {
 public:
  // target has no connection yet. The topics that target_sizes lacks are probed only in the source.
  TopicProber(Properties source_properties, TargetCluster target, TopicSizes target_sizes);

  // Returns all of names if either cluster does not answer at all, or once stop is requested.
  std::set<std::string> find_unavailable_topics(const std::set<std::string>& names,
                                                const std::stop_token& stop);

 private:
  Properties source_properties_;
  TargetCluster target_;
  TopicSizes target_sizes_;
};

// Repeats a probe of some topics in the background, until one of them is available.
class TopicWatcher {
 public:
  TopicWatcher(TopicProber prober, std::set<std::string> names);

  std::set<std::string> get_available_topics() const;

 private:
  mutable std::mutex mutex_;
  std::set<std::string> available_names_;
  std::jthread thread_;
};

}  // namespace vrlog::cli
