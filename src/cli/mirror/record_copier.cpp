#include "cli/mirror/record_copier.h"

#include <queue>
#include <thread>

#include "cli/mirror/batch_packer.h"
#include "cli/mirror/removal_settings.h"

namespace vrlog::cli {
namespace {

// For all partitions.
constexpr std::size_t kMaxRoundSize = std::size_t{12} << 20U;
constexpr std::size_t kPipelinedAppendSize = std::size_t{512} << 10U;
// The upper bound for a Produce request with one partition, without the topic name and the batches.
constexpr std::size_t kRequestOverhead = 41;

}  // namespace

void AnchorTable::set_anchor(const PartitionId& id, RecordIdentity anchor) {
  const std::scoped_lock lock(mutex_);
  anchors_[id] = anchor;
}

std::map<PartitionId, RecordIdentity> AnchorTable::select_anchors(
    const SourceChunks& chunks) const {
  const std::scoped_lock lock(mutex_);
  std::map<PartitionId, RecordIdentity> selected;
  for (const auto& [id, chunk] : chunks) {
    if (chunk.records.empty()) continue;
    const auto entry = anchors_.lower_bound(anchors_.contains(id) ? id : PartitionId{id.topic, 0});
    if (entry != anchors_.end() && entry->first.topic == id.topic) selected.insert(*entry);
  }
  return selected;
}

Result<> RecordCopier::start_reading() {
  verifier_ = TRY(SourceVerifier::create_verifier(options_));
  reader_ = TRY(SourceReader::create_reader(options_.source_properties, options_.timeout));
  EpochMap epochs;
  for (const auto& [id, position] : positions_) {
    if (position.can_compact && position.history.leader_epoch)
      epochs[id] = *position.history.leader_epoch;
    if (position.anchor) anchors_.set_anchor(id, *position.anchor);
    completion_.add_partition(id, position.initial_source_end, position.can_compact);
    TRY(reader_->start_partition(id, position.source_offset, position.initial_source_end));
    status_.record_source_end(id, position.initial_source_end);
  }
  // This opens the connections for adopt_proof.
  TRY(verifier_.get_log().fetch_epoch_ends(epochs));
  return {};
}

void RecordCopier::adopt_proof() {
  for (const auto& [id, position] : positions_)
    proof_connection_counts_[id] = verifier_.get_log().get_connection_count();
}

MirrorResult<> RecordCopier::copy_records(const std::stop_token& stop) {
  verifier_.set_stop_token(stop);
  const auto read_chunks = [this] { return reader_->read_chunks(100ms); };
  MonotonicTime progress_time = std::chrono::steady_clock::now();
  while (!stop.stop_requested() && !TRY(is_complete())) {
    TRY(refresh_histories());
    SourceChunks chunks = TRY(next_chunks_.valid() ? next_chunks_.get() : read_chunks());
    if (chunks.empty()) {
      if (options_.should_follow ||
          std::chrono::steady_clock::now() - progress_time < options_.timeout)
        continue;
      return make_error(ErrorCode::kTimeout,
                        "source: the remaining records did not arrive within --timeout; the source "
                        "is unavailable, or has an open transaction");
    }
    if (reader_->has_backlog()) next_chunks_ = std::async(std::launch::async, read_chunks);
    for (const auto& [id, chunk] : chunks) {
      status_.record_source_end(id, chunk.high_watermark);
      if (!options_.should_renumber) TRY(attach_topic(id.topic, check_gaps(id, chunk)));
    }
    TRY(verify_chunks(chunks));
    TRY(check_settings(chunks));
    for (const auto& [id, chunk] : chunks)
      status_.record_gap(id, chunk.find_last_gap_end(positions_.at(id).source_offset));
    if (chunks.size() == 1 && !options_.should_renumber)
      pipeline_records(chunks.begin()->first, chunks.begin()->second);
    while (!chunks.empty() && !stop.stop_requested()) TRY(append_next_records(chunks));
    progress_time = std::chrono::steady_clock::now();
  }
  return {};
}

MirrorResult<bool> RecordCopier::is_complete() {
  if (options_.should_follow) return false;
  bool result = true;
  for (const auto& [id, position] : positions_)
    result &= TRY(completion_.is_finished(id, position.source_offset, status_.get_gap_end(id)));
  return result;
}

Result<> RecordCopier::check_gaps(const PartitionId& id, const SourceChunk& chunk) const {
  if (const CopyPosition& position = positions_.at(id); position.keeps_gaps) {
    Offset end{position.target_end};
    for (const partition::Record& record : chunk.records) {
      if (record.offset - end >= kMaxPackedOffsetCount) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "{} has no record in offsets [{}, {}), which no batch can span; {}",
                          id.describe_partition(), end, record.offset, kRenumberAdvice);
      }
      end = std::max(end, record.offset + 1);
    }
    return {};
  }
  std::int64_t expected = positions_.at(id).source_offset;
  for (const partition::Record& record : chunk.records)
    expected += record.offset.value == expected ? 1 : 0;
  if (expected >= chunk.end_offset) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} has a gap in the source: offset={} holds no record, because of compaction "
                    "or a transaction; run `vrlog upgrade finalize` on the target, or {}",
                    id.describe_partition(), expected, kRenumberAdvice);
}

MirrorResult<> RecordCopier::verify_chunks(SourceChunks& chunks) {
  const std::vector<PartitionId> outdated_ids = TRY(find_outdated_epochs(chunks));
  // A truncation after the following checks then ends the new epoch too.
  const EpochMap epochs = TRY(verifier_.get_log().fetch_current_epochs(outdated_ids));
  const std::uint64_t connection_count = verifier_.get_log().get_connection_count();
  const std::set<PartitionId> absent_ids = TRY(verify_anchors(chunks));
  std::map<PartitionId, CopyTail> tails;
  for (const auto& [id, chunk] : chunks) {
    const CopyPosition& position = positions_.at(id);
    if (chunk.end_offset <= position.source_offset) continue;
    if (std::ranges::binary_search(outdated_ids, id) || absent_ids.contains(id) ||
        position.gap_start < position.source_offset) {
      tails[id] = {.gap = {position.gap_start, position.source_offset},
                   .leader_epoch = position.history.leader_epoch,
                   .allows_absent_anchor = position.can_compact};
    }
  }
  if (const auto doubts = TRY(find_doubts(tails, absent_ids)); !doubts.empty()) {
    const std::string& topic = doubts.begin()->first.topic;
    return attach_topic(topic, make_identification_error(topic));
  }
  for (const auto& [id, chunk] : chunks) {
    if (!chunk.records.empty() && !absent_ids.contains(id))
      proof_connection_counts_[id] = connection_count;
  }
  TRY(adopt_epochs(outdated_ids, epochs));
  for (const PartitionId& id : outdated_ids) chunks.erase(id);
  // The source is still the log that was copied, so what was read before this check continues it.
  for (const auto& [id, chunk] : chunks) {
    if (!chunk.records.empty()) anchors_.set_anchor(id, identify_record(chunk.records.back()));
  }
  return {};
}

MirrorResult<std::map<PartitionId, HistoryDoubt>> RecordCopier::find_doubts(
    const std::map<PartitionId, CopyTail>& tails, const std::set<PartitionId>& absent_ids) {
  std::map<PartitionId, HistoryDoubt> doubts = TRY(verifier_.find_doubts(tails, absent_ids));
  for (const PartitionId& id : absent_ids) {
    const auto proof = proof_connection_counts_.find(id);
    const bool is_proof_current = proof != proof_connection_counts_.end() &&
                                  proof->second == verifier_.get_log().get_connection_count();
    if (tails.contains(id) && !is_proof_current) doubts.try_emplace(id);
  }
  return doubts;
}

Result<std::vector<PartitionId>> RecordCopier::find_outdated_epochs(const SourceChunks& chunks) {
  EpochMap epochs;
  for (const auto& [id, chunk] : chunks) {
    const CopyPosition& position = positions_.at(id);
    if (position.history.leader_epoch && chunk.end_offset > position.source_offset)
      epochs[id] = *position.history.leader_epoch;
  }
  const SourceLog::EpochEnds ends = TRY(verifier_.get_log().fetch_epoch_ends(epochs));
  std::vector<PartitionId> ids;
  for (const auto& [id, epoch] : epochs) {
    if (!ends.contains(id) || ends.at(id).leader_epoch != epoch ||
        ends.at(id).end_offset < chunks.at(id).end_offset)
      ids.push_back(id);
  }
  return ids;
}

MirrorResult<> RecordCopier::adopt_epochs(const std::vector<PartitionId>& ids,
                                          const EpochMap& epochs) {
  if (ids.empty()) return {};
  // What was read before the epochs can be of a log that has been truncated since.
  SourceChunks next_chunks = next_chunks_.valid() ? TRY(next_chunks_.get()) : SourceChunks();
  SourceHistories histories;
  for (const PartitionId& id : ids) {
    CopyPosition& position = positions_.at(id);
    position.history.leader_epoch =
        epochs.contains(id) ? std::optional(epochs.at(id)) : std::nullopt;
    histories[id] = position.history;
    next_chunks.erase(id);
    reader_->stop_partition(id);
    TRY(reader_->start_partition(id, position.source_offset, position.source_offset));
  }
  if (!next_chunks.empty()) {
    std::promise<MirrorResult<SourceChunks>> promise;
    next_chunks_ = promise.get_future();
    promise.set_value(std::move(next_chunks));
  }
  TRY(store_histories(target_, histories));
  return {};
}

Result<> RecordCopier::refresh_histories() {
  constexpr Duration kRefreshInterval = 24h;
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (now - history_time_ < kRefreshInterval) return {};
  history_time_ = now;
  SourceHistories histories;
  for (const auto& [id, position] : positions_) histories[id] = position.history;
  return store_histories(target_, histories);
}

MirrorResult<> RecordCopier::check_settings(const SourceChunks& chunks) {
  // A vrlog source asks its control group for each request.
  constexpr Duration kMinRequestInterval = 5ms;
  std::map<std::string, Properties> expected;
  std::set<std::string> topics;
  for (const auto& [id, chunk] : chunks) {
    const std::optional<Properties>& settings = positions_.at(id).guarded_settings;
    if (settings && !chunk.records.empty() && topics.insert(id.topic).second)
      expected[id.topic] = *settings;
  }
  if (topics.empty()) return {};
  if (!next_chunks_.valid()) std::this_thread::sleep_until(settings_time_ + kMinRequestInterval);
  settings_time_ = std::chrono::steady_clock::now();
  auto current = TRY(verifier_.get_client().fetch_topic_settings(topics));
  for (const auto& [topic, settings] : expected) {
    if (select_removal_settings(current[topic], /*is_explicit_only=*/true) == settings) continue;
    return request_restart(topic);
  }
  return {};
}

MirrorResult<std::set<PartitionId>> RecordCopier::verify_anchors(const SourceChunks& chunks) {
  const std::map<PartitionId, RecordIdentity> anchors = anchors_.select_anchors(chunks);
  std::map<PartitionId, RecordIdentity> expected = anchors;
  std::map<std::string, std::optional<std::string>> topic_ids;
  for (const auto& [id, chunk] : chunks) {
    if (chunk.records.empty()) continue;
    // The first chunk of a partition can itself span two logs.
    if (!expected.contains(id)) expected[id] = identify_record(chunk.records.front());
    topic_ids[id.topic] = positions_.at(id).history.topic_id;
  }
  VerifiedAnchors verified = TRY(verifier_.verify_records(std::move(expected)));
  for (const auto& [id, record] : verified.compared) {
    if (anchors.contains(id)) topic_ids.erase(id.topic);
  }
  for (const auto& [topic, topic_id] : topic_ids) {
    const auto anchor = anchors.lower_bound({topic, 0});
    const bool has_anchor = anchor != anchors.end() && anchor->first.topic == topic;
    if (topic_id ? TRY(verifier_.fetch_topic_id(topic)) == *topic_id : !has_anchor) continue;
    return make_identification_error(topic);
  }
  std::erase_if(verified.absent_ids, [&](const PartitionId& id) { return !anchors.contains(id); });
  return std::move(verified.absent_ids);
}

void RecordCopier::advance_position(const PartitionId& id, std::size_t record_count,
                                    std::int64_t source_end, Offset target_end) {
  CopyPosition& position = positions_.at(id);
  position.target_end = target_end.value;
  position.source_offset = source_end;
  if (record_count > 0) position.gap_start = source_end;
  status_.record_target_end(id, position.target_end);
  status_.record_copy(id, source_end, record_count);
}

void RecordCopier::pipeline_records(const PartitionId& id, const SourceChunk& chunk) {
  const CopyPosition& position = positions_.at(id);
  auto next = std::ranges::lower_bound(chunk.records, Offset{position.source_offset}, {},
                                       &partition::Record::offset);
  // The record count and the end offset of each append in flight.
  std::queue<std::pair<std::size_t, Offset>> appends;
  Offset start{position.target_end};
  const auto pack_next = [&] {
    if (next == chunk.records.end()) return Buffer();
    const PackedRecords packed = pack_records(chunk, next - chunk.records.begin(), start,
                                              std::min(max_append_size_, kPipelinedAppendSize),
                                              position.compression, /*should_renumber=*/false);
    const std::int64_t end_offset = packed.end_offset.value;
    if (!retention_guard_.reserve_extent(id, {start.value, end_offset, end_offset,
                                              static_cast<std::int64_t>(packed.batches.size())}))
      return Buffer();
    appends.emplace(packed.record_count, packed.end_offset);
    next += static_cast<std::ptrdiff_t>(packed.record_count);
    start = packed.end_offset;
    return packed.batches;
  };
  // append_next_records repeats a failed append, and handles its error.
  std::ignore = target_.pipeline_appends(id, pack_next, [&] {
    const auto [record_count, end] = appends.front();
    advance_position(id, record_count, end.value, end);
    appends.pop();
  });
}

MirrorResult<> RecordCopier::append_next_records(SourceChunks& chunks) {
  struct Append {
    std::size_t record_count = 0;
    std::int64_t source_end = 0;
    Offset target_end;
  };
  std::map<PartitionId, Append> appends;
  std::map<PartitionId, Buffer> batches;
  std::size_t round_size = 0;
  for (auto entry = chunks.begin(); entry != chunks.end() && round_size < kMaxRoundSize;) {
    const auto& [id, chunk] = *entry;
    CopyPosition& position = positions_.at(id);
    const auto first = std::ranges::lower_bound(chunk.records, Offset{position.source_offset}, {},
                                                &partition::Record::offset);
    const bool has_records = first != chunk.records.end();
    if (!has_records && (!position.keeps_gaps || chunk.end_offset <= position.target_end)) {
      position.source_offset = std::max(position.source_offset, chunk.end_offset);
      status_.record_copy(id, position.source_offset, 0);
      entry = chunks.erase(entry);
      continue;
    }
    const Offset start{position.target_end};
    PackedRecords packed =
        has_records ? pack_records(chunk, first - chunk.records.begin(), start, max_append_size_,
                                   position.compression, options_.should_renumber)
                    : pack_gap(start, Offset{chunk.end_offset});
    if (kRequestOverhead + id.topic.size() + packed.batches.size() > max_request_size_) {
      return attach_topic(
          id.topic,
          make_error(ErrorCode::kFailedPrecondition,
                     "{}: the record at offset={} exceeds the target's max_request_size={}",
                     id.describe_partition(), has_records ? first->offset : start,
                     max_request_size_));
    }
    // The rest is for the names and headers of the request.
    if (round_size > 0 && round_size + packed.batches.size() > max_request_size_ / 4 * 3) break;
    const Offset source_end =
        has_records ? first[static_cast<std::ptrdiff_t>(packed.record_count) - 1].offset + 1
                    : packed.end_offset;
    appends[id] = {packed.record_count, source_end.value, packed.end_offset};
    const CopyExtent extent{.start_offset = position.target_end,
                            .end_offset = packed.end_offset.value,
                            .source_end = source_end.value,
                            .size = static_cast<std::int64_t>(packed.batches.size())};
    TRY(attach_topic(id.topic, retention_guard_.reserve_extent(id, extent)));
    round_size += packed.batches.size();
    batches[id] = std::move(packed.batches);
    ++entry;
  }
  std::vector<PartitionId> conflicts;
  const std::size_t max_size = max_append_size_;
  for (const auto& [id, result] : TRY(target_.append_records(std::move(batches)))) {
    const Append& append = appends.at(id);
    if (result.error == protocol::kOffsetOutOfRange) {
      conflicts.push_back(id);
    } else if (result.error == protocol::kMessageTooLarge && append.record_count > 1) {
      max_append_size_ = max_size / 2;
    } else {
      TRY(attach_topic(id.topic, check_append_result(id, result)));
      advance_position(id, append.record_count, append.source_end, append.target_end);
    }
  }
  return adopt_target_ends(conflicts);
}

MirrorResult<> RecordCopier::adopt_target_ends(const std::vector<PartitionId>& ids) {
  std::map<PartitionId, RecordIdentity> last_records;
  for (const PartitionId& id : ids) {
    CopyPosition& position = positions_.at(id);
    const std::int64_t end = TRY(attach_topic(id.topic, target_.fetch_end_offset(id)));
    // The other append is not committed yet.
    if (end == position.target_end) continue;
    if (end < position.target_end) {
      return make_error(ErrorCode::kUnavailable,
                        "the end of {} in the target fell from offset={} to {}",
                        id.describe_partition(), position.target_end, end);
    }
    const CopyEnd copy_end =
        TRY(attach_topic(id.topic, target_.fetch_copy_end(id, {position.target_end, end},
                                                          options_.should_renumber)));
    if (copy_end.last_record) last_records[id] = *copy_end.last_record;
    position.target_end = end;
    position.source_offset = std::max(position.source_offset, copy_end.source_end);
    position.gap_start = position.source_offset;
    status_.record_gap(id, position.source_offset);
  }
  const Anchors compared = TRY(verifier_.verify_records(last_records)).compared;
  for (const auto& [id, record] : last_records) {
    if (!compared.contains(id)) {
      return make_error(ErrorCode::kUnavailable, "source: {} has no record at offset={} to compare",
                        id.describe_partition(), record.source_offset);
    }
  }
  for (const PartitionId& id : ids) status_.record_target_end(id, positions_.at(id).target_end);
  return {};
}

}  // namespace vrlog::cli
