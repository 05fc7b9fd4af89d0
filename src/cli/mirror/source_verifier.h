#pragma once

#include <stop_token>

#include "cli/mirror/record_identity.h"
#include "cli/mirror/source_reader.h"
#include "cli/mirror/target_cluster.h"

namespace vrlog::cli {

tl::unexpected<Error> make_divergence_error(const PartitionId& id, const std::string& evidence);
// A transient error, after which all partitions of topic are compared again.
tl::unexpected<Error> make_identification_error(const std::string& topic);
// Fails if more is copied than the source has.
Result<> check_source_end(const PartitionId& id, std::int64_t copied_end, std::int64_t source_end);

// Reads single records from the source again, to detect that it was recreated or truncated, or is
// another log than the one that was copied.
class SourceVerifier {
 public:
  static Result<SourceVerifier> create_verifier(const MirrorOptions& options);

  // Returns the partitions whose record it has compared. A record that retention has removed is no
  // error, nor is one that compaction has removed if the mirror renumbers or allows gaps. Discard
  // the verifier after an error.
  MirrorResult<std::set<PartitionId>> verify_records(
      std::map<PartitionId, RecordIdentity> expected);
  // Fails if the source has a committed record in one of gaps, which it retains.
  MirrorResult<> verify_gaps(const std::map<PartitionId, PartitionRange>& gaps);
  Result<std::string> fetch_topic_id(const std::string& topic) {
    return client_->fetch_topic_id(topic);
  }
  void allow_gaps(const std::string& topic) { compacted_topics_.insert(topic); }
  // A verification that waits for a slow source then ends with an error.
  void set_stop_token(std::stop_token stop) { stop_ = std::move(stop); }

 private:
  Result<OffsetMap> list_offsets(const auto& partitions, std::int64_t position);
  // Reads each of ranges until a chunk has a record or reaches its end, and visits that chunk.
  MirrorResult<> visit_first_records(
      std::map<PartitionId, PartitionRange> ranges,
      absl::FunctionRef<Result<>(const PartitionId&, const SourceChunk&)> visit);
  // Removes the records below the source's start from expected, and fails for one beyond its end.
  MirrorResult<> check_ranges(std::map<PartitionId, RecordIdentity>& expected);
  // Returns whether chunk has a record to compare.
  Result<bool> compare_record(const PartitionId& id, RecordIdentity expected,
                              const SourceChunk& chunk) const;

  std::unique_ptr<SourceReader> reader_;
  // It sends no fetch, so a quota or a large response delays none of its requests.
  std::unique_ptr<SourceClient> client_;
  std::stop_token stop_;
  Duration timeout_{};
  bool allows_gaps_ = false;
  std::set<std::string> compacted_topics_;
};

}  // namespace vrlog::cli
