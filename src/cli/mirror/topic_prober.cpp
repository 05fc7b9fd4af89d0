#include "cli/mirror/topic_prober.h"

#include "cli/admin_client.h"

namespace vrlog::cli {
namespace {

constexpr Duration kProbeInterval = 500ms;

// A session reports any other error.
template <typename Value>
bool has_transient_error(const Result<Value>& result) {
  return !result && describe_transient_error(result.error()).has_value();
}

}  // namespace

TopicProber::TopicProber(Properties source_properties, TargetCluster target,
                         TopicSizes target_sizes)
    : source_properties_(std::move(source_properties)),
      target_(std::move(target)),
      target_sizes_(std::move(target_sizes)) {
  target_.limit_timeout(kSourceTimeoutMs * 1ms);
}

std::set<std::string> TopicProber::find_unavailable_topics(const std::set<std::string>& names,
                                                           const std::stop_token& stop) {
  const auto source = SourceClient::create_client(source_properties_);
  if (!source || !target_.fetch_cluster_id()) return names;
  std::set<std::string> unavailable_names;
  for (const std::string& name : names) {
    const Result<std::int32_t> partition_count = (*source)->fetch_partition_count(name);
    if (stop.stop_requested() || (!partition_count && (*source)->get_brokers().empty()))
      return names;
    const auto list_ends = [&](std::int32_t count) {
      return (*source)->list_offsets(list_partitions({{name, count}}), RD_KAFKA_OFFSET_END);
    };
    if (has_transient_error(partition_count.and_then(list_ends)) ||
        (target_sizes_.contains(name) &&
         has_transient_error(
             target_.list_ranges({{name, target_sizes_.at(name)}})
                 .map_error([](const MirrorError& error) { return error.reason; }))))
      unavailable_names.insert(name);
  }
  return unavailable_names;
}

TopicWatcher::TopicWatcher(TopicProber prober, std::set<std::string> names) {
  if (names.empty()) return;
  thread_ = std::jthread([this, prober = std::move(prober),
                          names = std::move(names)](const std::stop_token& stop) mutable {
    std::set<std::string> unavailable_names = names;
    while (unavailable_names == names && !stop.stop_requested()) {
      std::this_thread::sleep_for(kProbeInterval);
      unavailable_names = prober.find_unavailable_topics(names, stop);
    }
    const std::scoped_lock lock(mutex_);
    std::ranges::set_difference(names, unavailable_names,
                                std::inserter(available_names_, available_names_.end()));
  });
}

std::set<std::string> TopicWatcher::get_available_topics() const {
  const std::scoped_lock lock(mutex_);
  return available_names_;
}

}  // namespace vrlog::cli
