#pragma once

#include "cli/kafka/client.h"
#include "cli/mirror/mirror_error.h"
#include "cli/mirror/partition_id.h"
#include "cli/mirror/record_identity.h"
#include "kafka/protocol/fetch.h"
#include "kafka/protocol/group_offsets.h"
#include "kafka/protocol/produce.h"

namespace vrlog::cli {

// Consecutive batches of the target, with the offsets [start_offset, end_offset).
struct CopyExtent {
  std::int64_t start_offset = 0;
  std::int64_t end_offset = 0;
  // The source's offsets of their records are below it.
  std::int64_t source_end = 0;
  std::int64_t size = 0;
};

// The end of a partition of the target, as a position in the source.
struct CopyEnd {
  // The last committed record, unless none is retained.
  std::optional<RecordIdentity> last_record;
  std::int64_t source_end = 0;
};

// Returns kUnavailable if the partition is not a mirror target, which it may not have learned yet.
Result<> check_append_result(const PartitionId& id,
                             const protocol::ProducePartitionResponse& result);

// The Kafka requests that a mirror sends to the target. Each method retries until --timeout, or
// for the time of limit_retry_duration.
class TargetCluster {
 public:
  using AppendResults = std::map<PartitionId, protocol::ProducePartitionResponse>;

  static Result<TargetCluster> create_client(const Arguments& arguments);
  void expect_topic(const std::string& topic) { client_.expect_topic(topic); }

  Result<std::string> fetch_cluster_id();
  MirrorResult<std::map<PartitionId, PartitionRange>> list_ranges(const TopicSizes& topics);
  Result<std::uint64_t> fetch_max_request_size(const std::set<std::string>& topics) {
    return client_.fetch_max_request_size(topics);
  }
  void limit_timeout(Duration timeout) { client_.limit_timeout(timeout); }
  void limit_retry_duration(Duration duration) { client_.limit_retry_duration(duration); }
  Result<std::int64_t> fetch_end_offset(const PartitionId& id);
  // Returns kUnavailable if the partition does not hold offset.
  Result<RecordIdentity> fetch_identity(const PartitionId& id, std::int64_t offset,
                                        bool is_renumbered);
  // Passes over the markers and aborted records that range ends with. is_renumbered is for its last
  // offset.
  Result<CopyEnd> fetch_copy_end(const PartitionId& id, PartitionRange range, bool is_renumbered);
  // Visits the committed records of the first batches of range. Returns the end of those batches.
  Result<std::int64_t> visit_records(
      const PartitionId& id, PartitionRange range,
      absl::FunctionRef<void(const partition::Record&)> visit_record);
  // Returns some batches from offset on or, if offset is deleted, the deleted range with size 0.
  Result<CopyExtent> fetch_extent(const PartitionId& id, std::int64_t offset, bool is_renumbered);
  // Sends mirrored records (partition/mirrored_batches.h). No result has a retriable error.
  MirrorResult<AppendResults> append_records(std::map<PartitionId, Buffer> records);

  // Appends the results of pack_next until it returns no bytes, with several in flight. Calls
  // on_appended for each in order. It makes no retry, and stops at the first error.
  Result<> pipeline_appends(const PartitionId& id, absl::FunctionRef<Buffer()> pack_next,
                            absl::FunctionRef<void()> on_appended);
  Result<std::set<std::string>> list_groups();
  Result<GroupCommits> fetch_commits(const std::string& group);
  // Returns false if the group has members.
  Result<bool> commit_offsets(const std::string& group, const GroupCommits& commits);
  // Returns kFailedPrecondition if the group's members consume a topic of ids, or a right is
  // missing.
  Result<> delete_offsets(const std::string& group, const std::vector<PartitionId>& ids);
  // For a group of the mirror's own, which must have no members.
  Result<> store_mirror_commits(const std::string& group, const GroupCommits& commits);

 private:
  // Returns no records if offset is out of range.
  Result<protocol::FetchPartitionResponse> fetch_batches(const PartitionId& id, std::int64_t offset,
                                                         std::int32_t max_size,
                                                         bool is_committed = false);
  Result<bool> send_commits(protocol::OffsetCommitRequest request);

  KafkaClient client_;
};

}  // namespace vrlog::cli
