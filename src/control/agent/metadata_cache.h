#pragma once

#include "control/agent/metadata_files.h"

namespace vrlog::control {

// A node's copy of the metadata. A change that the node acts on is written before it is published.
// Any other change, such as the restart of another node, is published at once and written later.
// Moves that follow a large write share the next one.
class MetadataCache {
 public:
  explicit MetadataCache(AgentContext& context);

  // Includes changes that are not published yet.
  const ClusterMetadata& get_latest() const { return latest_; }
  const std::shared_ptr<const ClusterMetadata>& get_published() const { return published_; }
  bool is_stored() const { return !is_writing_ && written_version_ == latest_.version; }
  // Whether the published topics are those of version, or later ones.
  bool has_published_topics(MetadataVersion version) const {
    return latest_.version >= version && published_->version >= std::min(version, topics_version_);
  }
  // Not empty once the node has joined, even if it has lost its copy of the metadata.
  ClusterId get_cluster_id() const;

  // Skips the deltas that the cache has. Fails if the others do not follow them.
  Result<> apply_deltas(const std::vector<MetadataDelta>& deltas);
  // Runs task once version is published, possibly inside the call.
  void wait_for_version(MetadataVersion version, Task task);
  // The control primary has no later version. The host is told once it has the topics and users.
  void confirm_latest();
  // Makes no pause between writes until version is published.
  void expedite_version(MetadataVersion version);
  // Writes or publishes whatever is outstanding.
  void flush_changes();

 private:
  bool changes_local_assignment(const MetadataDelta& delta) const;
  bool must_write_at_once(const MetadataDelta& delta) const;
  void write_file();
  void store_cluster_id(std::shared_ptr<const ClusterMetadata> metadata);
  void finish_write(std::shared_ptr<const ClusterMetadata> metadata);
  void publish_metadata(std::shared_ptr<const ClusterMetadata> metadata);
  void report_confirmation();
  void report_unstored_changes();
  void update_message_version();

  AgentContext& context_;
  ClusterMetadata latest_;
  std::shared_ptr<const ClusterMetadata> published_;
  MetadataVersion written_version_;
  MetadataVersion awaited_version_;
  // The version of the last delta that changed a topic or a user.
  MetadataVersion topics_version_;
  // The version of the last call of publish_unstored_metadata.
  MetadataVersion unstored_version_;
  MonotonicTime write_start_time_;
  // A confirmation that waits for a write expires at this time.
  MonotonicTime confirmation_end_time_ = MonotonicTime::min();
  // latest_ has a change that must be durable before it is published.
  bool is_write_required_ = false;
  // That write does not wait for next_write_time_.
  bool is_write_urgent_ = false;
  bool is_writing_ = false;
  bool is_write_scheduled_ = false;
  // The earliest start of a required write.
  MonotonicTime next_write_time_ = MonotonicTime::min();
  std::optional<MetadataWriter> writer_;
  std::multimap<MetadataVersion, Task> waiters_;
  std::unique_ptr<io::Timer> write_timer_;
  Lifetime lifetime_;
};

}  // namespace vrlog::control
