#include "control/agent/metadata_cache.h"

#include "base/log.h"

namespace vrlog::control {
namespace {

// The delay of a write grows with the size of the file.
constexpr Duration kWriteDelayPerNode = 50ms;
// A series of moves writes at most 4 MB a second.
constexpr Duration kWritePausePerByte = 250ns;

}  // namespace

MetadataCache::MetadataCache(AgentContext& context)
    : context_(context), write_timer_(context.loop.create_timer([this] {
        is_write_required_ = true;
        flush_changes();
      })) {
  const ClusterId cluster_id = context.options.cluster_id;
  std::optional<StoredMetadata> stored = decode_metadata_files(
      std::exchange(context.options.metadata_file, {}), context.options.metadata_base_files,
      context.options.node.format_versions);
  const bool is_loaded =
      stored && (cluster_id == ClusterId{} || stored->metadata.cluster_id == cluster_id);
  if (is_loaded) latest_ = std::move(stored->metadata);
  writer_.emplace(context, is_loaded ? std::move(stored->base) : std::nullopt);
  if (!is_loaded && cluster_id != ClusterId{}) log_warning("event=metadata_cache_missing");
  // A crash can separate the first write of the file from that of the cluster ID.
  is_write_required_ = is_loaded && cluster_id == ClusterId{};
  published_ =
      std::make_shared<const ClusterMetadata>(is_write_required_ ? ClusterMetadata{} : latest_);
  written_version_ = published_->version;
  update_message_version();
}

ClusterId MetadataCache::get_cluster_id() const {
  return latest_.cluster_id != ClusterId{} ? latest_.cluster_id : context_.options.cluster_id;
}

Result<> MetadataCache::apply_deltas(const std::vector<MetadataDelta>& deltas) {
  for (const MetadataDelta& delta : deltas) {
    if (delta.version <= latest_.version) continue;
    if (delta.cluster_id && get_cluster_id() != ClusterId{} &&
        delta.cluster_id != get_cluster_id()) {
      return make_error(ErrorCode::kRefused,
                        "metadata of cluster_id={:016x} does not belong to cluster_id={:016x}",
                        *delta.cluster_id, get_cluster_id());
    }
    const bool is_urgent = must_write_at_once(delta);
    is_write_required_ = is_write_required_ || is_urgent || changes_local_assignment(delta);
    is_write_urgent_ |= is_urgent || (is_write_required_ && !delta.nodes.empty());
    TRY(latest_.apply_delta(delta));
    writer_->record_delta(delta);
    if (!delta.topics.empty() || !delta.users.empty()) topics_version_ = delta.version;
    ++(delta.cluster_id ? context_.statistics.snapshot_count : context_.statistics.delta_count);
  }
  flush_changes();
  return {};
}

void MetadataCache::wait_for_version(MetadataVersion version, Task task) {
  if (version <= published_->version) {
    task();
  } else {
    waiters_.emplace(version, std::move(task));
  }
}

void MetadataCache::confirm_latest() {
  confirmation_end_time_ = context_.get_time() + context_.options.control.heartbeat_interval;
  report_confirmation();
  report_unstored_changes();
}

// A stalled or full disk must not keep a revocation from the clients of this node.
void MetadataCache::report_unstored_changes() {
  if (!is_writing_ || latest_.version <= std::max(published_->version, unstored_version_) ||
      context_.get_time() - write_start_time_ < context_.options.control.heartbeat_interval)
    return;
  unstored_version_ = latest_.version;
  context_.host.publish_unstored_metadata(std::make_shared<const ClusterMetadata>(latest_));
}

void MetadataCache::report_confirmation() {
  if (published_->version >= topics_version_ &&
      context_.get_time() < std::exchange(confirmation_end_time_, MonotonicTime::min()))
    context_.host.confirm_topic_settings();
}

void MetadataCache::expedite_version(MetadataVersion version) {
  awaited_version_ = std::max(awaited_version_, version);
  if (is_write_required_) flush_changes();
}

void MetadataCache::flush_changes() {
  if (context_.has_released_storage && latest_.version > published_->version)
    publish_metadata(std::make_shared<const ClusterMetadata>(latest_));
  if (is_writing_ || context_.is_stopped) return;
  if (is_write_required_) {
    const MonotonicTime now = context_.get_time();
    if (is_write_urgent_ || now >= next_write_time_ || awaited_version_ > published_->version)
      return write_file();
    return write_timer_->start_timer(next_write_time_ - now);
  }
  if (latest_.version > written_version_ && !std::exchange(is_write_scheduled_, true)) {
    write_timer_->start_timer(context_.add_jitter(kWriteDelayPerNode * std::ssize(latest_.nodes)));
  }
  if (latest_.version > published_->version)
    publish_metadata(std::make_shared<const ClusterMetadata>(latest_));
}

bool MetadataCache::changes_local_assignment(const MetadataDelta& delta) const {
  const NodeId node = context_.get_node_id();
  return std::ranges::any_of(delta.assignments, [&](const auto& entry) {
    const Assignment* previous = latest_.find_assignment(entry.first);
    return (previous != nullptr && previous->includes_node(node)) ||
           entry.second.includes_node(node);
  });
}

bool MetadataCache::must_write_at_once(const MetadataDelta& delta) const {
  const NodeId node = context_.get_node_id();
  const auto is_new_or_control = [&](const auto& entry) {
    return entry.first == kControlGroup || latest_.find_assignment(entry.first) == nullptr;
  };
  // Peers tell a disk that has moved from its original by these registrations.
  const auto is_own_or_moved = [&](const NodeInfo& info) {
    const NodeInfo* previous = latest_.find_node(info.id);
    return previous != nullptr && (info.id == node ? info.process_id != previous->process_id
                                                   : info.peer_address != previous->peer_address);
  };
  return std::ranges::any_of(delta.nodes, is_own_or_moved) || delta.can_delete_topics() ||
         delta.formats || !delta.topics.empty() || !delta.users.empty() || !delta.quotas.empty() ||
         std::ranges::any_of(delta.assignments, is_new_or_control);
}

void MetadataCache::write_file() {
  is_writing_ = true;
  is_write_required_ = false;
  is_write_scheduled_ = false;
  write_timer_->cancel_timer();
  is_write_urgent_ = false;
  const auto metadata = std::make_shared<const ClusterMetadata>(latest_);
  write_start_time_ = context_.get_time();
  writer_->write_metadata(metadata, [this, metadata](std::size_t size) {
    next_write_time_ = write_start_time_ + (kWritePausePerByte * static_cast<std::int64_t>(size));
    store_cluster_id(metadata);
  });
}

void MetadataCache::store_cluster_id(std::shared_ptr<const ClusterMetadata> metadata) {
  if (context_.options.cluster_id != ClusterId{} || context_.is_stopped)
    return finish_write(std::move(metadata));
  context_.options.cluster_id = metadata->cluster_id;
  log_info("event=cluster_joined cluster_id={:016x}", metadata->cluster_id);
  context_.host.join_cluster(
      metadata->cluster_id, lifetime_.guard_callback([this, metadata] { finish_write(metadata); }));
}

void MetadataCache::finish_write(std::shared_ptr<const ClusterMetadata> metadata) {
  if (context_.is_stopped) return;
  written_version_ = metadata->version;
  if (metadata->version > published_->version) publish_metadata(std::move(metadata));
  is_writing_ = false;
  flush_changes();
}

void MetadataCache::publish_metadata(std::shared_ptr<const ClusterMetadata> metadata) {
  published_ = std::move(metadata);
  update_message_version();
  context_.host.publish_metadata(published_);
  report_confirmation();
  while (!waiters_.empty() && waiters_.begin()->first <= published_->version) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
}

void MetadataCache::update_message_version() {
  context_.transport.set_format_version(
      std::max(published_->formats.level, context_.options.node.format_versions.min));
}

}  // namespace vrlog::control
