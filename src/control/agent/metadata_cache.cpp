#include "control/agent/metadata_cache.h"

#include "base/log.h"
#include "control/stored_types.h"

namespace vrlog::control {
namespace {

// The delay of a write grows with the size of the file.
constexpr Duration kWriteDelayPerNode = 50ms;

}  // namespace

MetadataCache::MetadataCache(AgentContext& context)
    : context_(context), write_timer_(context.loop.create_timer([this] {
        is_write_required_ = true;
        flush_changes();
      })) {
  const ClusterId cluster_id = context.options.cluster_id;
  const auto file = parse_node_file<MetadataFile>(std::exchange(context.options.metadata_file, {}),
                                                  context.options.node.format_versions);
  const bool is_loaded = file &&
                         (cluster_id == ClusterId{} || file->snapshot.cluster_id == cluster_id) &&
                         latest_.apply_delta(file->snapshot);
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
  ClusterMetadata::TopicCopies copies;
  for (const MetadataDelta& delta : deltas) {
    if (delta.version <= latest_.version) continue;
    if (delta.cluster_id && get_cluster_id() != ClusterId{} &&
        delta.cluster_id != get_cluster_id()) {
      return make_error(ErrorCode::kRefused,
                        "metadata of cluster_id={:016x} does not belong to cluster_id={:016x}",
                        *delta.cluster_id, get_cluster_id());
    }
    is_write_required_ = is_write_required_ || must_write_first(delta);
    TRY(latest_.apply_delta(delta, copies));
    if (!delta.topics.empty()) topics_version_ = delta.version;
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

void MetadataCache::flush_changes() {
  if (is_writing_ || context_.is_stopped) return;
  if (is_write_required_) {
    write_file();
    return;
  }
  if (latest_.version > written_version_ && !std::exchange(is_write_scheduled_, true)) {
    write_timer_->start_timer(context_.add_jitter(kWriteDelayPerNode * std::ssize(latest_.nodes)));
  }
  if (latest_.version > published_->version)
    publish_metadata(std::make_shared<const ClusterMetadata>(latest_));
}

bool MetadataCache::must_write_first(const MetadataDelta& delta) const {
  const NodeId node = context_.get_node_id();
  const auto is_relevant = [&](const auto& entry) {
    const Assignment* previous = latest_.find_assignment(entry.first);
    return entry.first == kControlGroup || previous == nullptr || previous->includes_node(node) ||
           entry.second.includes_node(node);
  };
  // Peers tell a disk that has moved from its original by these registrations.
  const auto is_own_or_moved = [&](const NodeInfo& info) {
    const NodeInfo* previous = latest_.find_node(info.id);
    return previous != nullptr && (info.id == node ? info.process_id != previous->process_id
                                                   : info.peer_address != previous->peer_address);
  };
  return std::ranges::any_of(delta.nodes, is_own_or_moved) || delta.can_delete_topics() ||
         delta.formats || !delta.topics.empty() || !delta.users.empty() || !delta.quotas.empty() ||
         std::ranges::any_of(delta.assignments, is_relevant);
}

void MetadataCache::write_file() {
  is_writing_ = true;
  is_write_required_ = false;
  is_write_scheduled_ = false;
  write_timer_->cancel_timer();
  auto on_durable = [this, metadata = std::make_shared<const ClusterMetadata>(latest_)] {
    if (context_.options.cluster_id != ClusterId{} || context_.is_stopped) {
      finish_write(metadata);
      return;
    }
    context_.options.cluster_id = metadata->cluster_id;
    log_info("event=cluster_joined cluster_id={:016x}", metadata->cluster_id);
    context_.host.join_cluster(metadata->cluster_id, lifetime_.guard_callback([this, metadata] {
      finish_write(metadata);
    }));
  };
  context_.host.write_node_file(
      kMetadataFileName,
      format::encode_frame(MetadataFile{latest_.make_snapshot()}, latest_.formats.level),
      lifetime_.guard_callback(std::move(on_durable)));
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
  while (!waiters_.empty() && waiters_.begin()->first <= published_->version) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
}

void MetadataCache::update_message_version() {
  context_.transport.set_format_version(
      std::max(published_->formats.level, context_.options.node.format_versions.min));
}

}  // namespace vrlog::control
