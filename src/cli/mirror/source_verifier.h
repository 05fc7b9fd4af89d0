#pragma once

#include <stop_token>

#include "cli/mirror/record_identity.h"
#include "cli/mirror/source_log.h"
#include "cli/mirror/source_reader.h"
#include "cli/mirror/target_cluster.h"

namespace vrlog::cli {

tl::unexpected<Error> make_divergence_error(const PartitionId& id, const std::string& evidence);
// For evidence that can disappear from the source, so that the mirror has to store it.
tl::unexpected<MirrorError> report_divergence(const PartitionId& id, const std::string& evidence);
tl::unexpected<MirrorError> report_different_record(const PartitionId& id, std::int64_t offset);
// A transient error, after which all partitions of topic are compared again.
tl::unexpected<Error> make_identification_error(const std::string& topic);
// Fails if more is copied than the source has.
MirrorResult<> check_source_end(const PartitionId& id, std::int64_t copied_end,
                                std::int64_t source_end);

using Anchors = std::map<PartitionId, RecordIdentity>;

// A record that retention has removed is in neither member.
struct VerifiedAnchors {
  // The source has these records.
  Anchors compared;
  // The source has no record at that offset, which compaction and a truncation can both cause.
  std::set<PartitionId> absent_ids;
};

// What identifies the end of a partition's copy, besides its last record.
struct CopyTail {
  // The offsets behind that record, which end with the copy.
  PartitionRange gap;
  // That of the SourceHistory.
  std::optional<std::int32_t> leader_epoch;
  // The source compacts, and this session has proven its history. A restored source can reuse
  // leader_epoch, so that alone does not explain an absent last record.
  bool allows_absent_anchor = false;
};

// The source may not continue a copy.
struct HistoryDoubt {
  // Where the leader epochs show that the two logs part.
  std::optional<std::int64_t> truncation_offset;
};

// Reads single records from the source again, to detect that it was recreated or truncated, or is
// another log than the one that was copied.
class SourceVerifier {
 public:
  static Result<SourceVerifier> create_verifier(const MirrorOptions& options);

  // Fails if the source has another record than one of expected. Discard the verifier after an
  // error.
  MirrorResult<VerifiedAnchors> verify_records(Anchors expected);
  // Follows the verify_records of the copies' last records. The source continues a copy if its
  // leader epoch does not end below the copy's end, and it has that record and none in the gap.
  MirrorResult<std::map<PartitionId, HistoryDoubt>> find_doubts(
      const std::map<PartitionId, CopyTail>& tails, const std::set<PartitionId>& absent_ids);
  SourceLog& get_log() { return log_; }
  SourceClient& get_client() { return *client_; }
  Result<std::string> fetch_topic_id(const std::string& topic) {
    return client_->fetch_topic_id(topic);
  }
  // A verification that waits for a slow source then ends with an error.
  void set_stop_token(std::stop_token stop) { stop_ = std::move(stop); }

 private:
  Result<OffsetMap> list_offsets(const auto& partitions, std::int64_t position);
  // Reads each of ranges until a chunk has a record or reaches its end, and visits that chunk.
  MirrorResult<> visit_first_records(
      std::map<PartitionId, PartitionRange> ranges,
      absl::FunctionRef<MirrorResult<>(const PartitionId&, const SourceChunk&)> visit);
  // Removes the records below the source's start from expected, and fails for one beyond its end.
  MirrorResult<> check_ranges(Anchors& expected);
  // Returns the partitions in whose gap the source has a committed record.
  MirrorResult<std::set<PartitionId>> find_filled_gaps(std::map<PartitionId, PartitionRange> gaps);

  std::unique_ptr<SourceReader> reader_;
  // It sends no fetch, so a quota or a large response delays none of its requests.
  std::unique_ptr<SourceClient> client_;
  std::stop_token stop_;
  Duration timeout_{};
  SourceLog log_;
};

}  // namespace vrlog::cli
