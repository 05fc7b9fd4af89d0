#include "cli/survivor_reader.h"

#include <absl/strings/escaping.h>

#include <ranges>

namespace vrlog::cli {
namespace {

void append_range(OffsetRanges& ranges, Offset start, Offset end) {
  if (start == end) return;
  if (ranges.empty() || ranges.back().second != start) ranges.emplace_back(start, end);
  ranges.back().second = end;
}

Json format_ranges(const OffsetRanges& ranges) {
  Json items = Json::array();
  for (const auto& [start, end] : ranges)
    items.push_back({{"start_offset", start.value}, {"end_offset", end.value}});
  return items;
}

// A survivor clears the transactional bit of a batch that its range files show to be committed.
bool is_same_batch(Bytes left, Bytes right) {
  namespace field = storage::batch_field;
  const auto get_attributes = [](Bytes batch) {
    return field::Attributes::load(batch.data()) | unsigned{storage::kTransactionalBit};
  };
  return get_attributes(left) == get_attributes(right) &&
         std::ranges::equal(left.first(field::Magic::kEnd), right.first(field::Magic::kEnd)) &&
         std::ranges::equal(left.subspan(field::Attributes::kEnd),
                            right.subspan(field::Attributes::kEnd));
}

}  // namespace

Result<> SurvivorReader::find_survivors(std::optional<std::int64_t> only_node_id) {
  std::set<std::int64_t> node_ids = partition_.at("replicas");
  node_ids.merge(partition_.at("target_nodes").get<std::set<std::int64_t>>());
  if (only_node_id) node_ids = {*only_node_id};
  std::set<Offset> committed_ends;
  std::vector<std::string> failures;
  std::tuple<ReplicaRead::LogView, std::uint64_t, std::int64_t> highest_rank;
  for (const std::int64_t node_id : node_ids) {
    const Result<ReplicaRead> read = read_replica(node_id, Offset{INT64_MAX});
    (read ? survivors_ : unreachable_nodes_).push_back(node_id);
    if (read) {
      // `undelete-records` lowers the start, so only the most recent replica has the right one.
      const auto rank = std::tuple(read->log_view, read->head, -read->start.value);
      if (survivors_.size() == 1 || rank > highest_rank) {
        highest_rank = rank;
        start_ = read->start;
      }
      committed_end_ = std::max(committed_end_, read->committed_end);
      committed_ends.insert(read->committed_end);
      compacted_end_ = std::max(compacted_end_, read->compacted_end);
      applied_revisions_[node_id] = read->revision;
    } else {
      failures.push_back(read.error().message);
    }
  }
  std::ranges::sort(survivors_, std::greater{},
                    [&](std::int64_t id) { return std::pair(applied_revisions_.at(id), -id); });
  position_ = start_;
  for (const Offset end : committed_ends) {
    if (end > start_) TRY(compare_batches(end - 1));
  }
  if (!survivors_.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "no replica answers: {}",
                    fmt::to_string(fmt::join(failures, "; ")));
}

Result<> SurvivorReader::compare_batches(Offset offset) {
  std::optional<std::pair<std::int64_t, Buffer>> first;
  for (const std::int64_t node_id : survivors_) {
    const ReplicaRead read = TRY(read_replica(node_id, offset));
    const std::optional<storage::BatchView> batch = storage::parse_batch(read.batches);
    // Two revisions of a compacted range differ in one history too.
    if (!batch || offset < std::max(read.start, read.compacted_end) || offset >= read.committed_end)
      continue;
    const Buffer bytes = read.batches.slice(0, batch->get_size());
    if (!first) first.emplace(node_id, bytes);
    if (is_same_batch(first->second, bytes)) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "nodes {} and {} have committed different records at offset={}; copy each "
                      "history with --from-node",
                      first->first, node_id, offset);
  }
  return {};
}

Result<Buffer> SurvivorReader::read_batches() {
  std::optional<Offset> damage_end;
  while (true) {
    const ReplicaRead read = TRY(read_survivors());
    if (!read.damage_end) {
      const bool is_compacted = position_ < read.compacted_end;
      const Offset start = position_;
      Buffer batches = accept_batches(read);
      if (read.is_incomplete) append_range(incomplete_ranges_, start, position_);
      if (!batches.empty() || !is_compacted) return batches;
      continue;
    }
    // The first read starts a repair, whose writes can hide records from it.
    if (std::exchange(damage_end, read.damage_end) == read.damage_end) skip_to_offset(*damage_end);
  }
}

Result<SurvivorReader::ReplicaRead> SurvivorReader::read_survivor(std::int64_t node_id) {
  ReplicaRead read = TRY(read_replica(node_id, position_));
  std::uint64_t& applied_revision = applied_revisions_.at(node_id);
  // A replica that is not sealed goes on compacting.
  if (read.revision > applied_revision)
    applied_revision = TRY(read_replica(node_id, Offset{INT64_MAX})).revision;
  read.is_incomplete = read.revision > std::ranges::max(std::views::values(applied_revisions_));
  if (read.revision > applied_revision) read.revision = 0;
  return read;
}

Result<SurvivorReader::ReplicaRead> SurvivorReader::read_survivors() {
  std::vector<ReplicaRead> reads;
  std::optional<ReplicaRead> incomplete_read;
  for (const std::int64_t node_id : survivors_) {
    ReplicaRead read = TRY(read_survivor(node_id));
    committed_end_ = std::max(committed_end_, read.committed_end);
    if (read.start > position_) {
      read.damage_end = read.start;
      read.batches = {};
    }
    if (read.is_incomplete && !read.damage_end) {
      if (!incomplete_read) incomplete_read = std::move(read);
      continue;
    }
    if (read.committed_end > position_ && !read.batches.empty()) return read;
    if (read.compacted_end > position_ && !read.damage_end) return read;
    reads.push_back(std::move(read));
  }
  if (incomplete_read) return *incomplete_read;
  // The logs of one view are prefixes of each other, and have every record of earlier commits.
  const auto last_view = std::ranges::max_element(reads, {}, &ReplicaRead::log_view)->log_view;
  ReplicaRead result;
  for (const ReplicaRead& read : reads) {
    if (read.log_view == last_view && !read.batches.empty()) return read;
    if (read.damage_end && (read.log_view == last_view || read.committed_end > position_))
      result.damage_end = std::min(result.damage_end.value_or(*read.damage_end), *read.damage_end);
  }
  return result;
}

Json SurvivorReader::make_report() const {
  return {{"surviving_nodes", survivors_},
          {"unreachable_nodes", unreachable_nodes_},
          {"start_offset", start_.value},
          {"committed_end_offset", committed_end_.value},
          {"end_offset", position_.value},
          {"missing_ranges", format_ranges(missing_ranges_)},
          {"incomplete_ranges", format_ranges(incomplete_ranges_)},
          {"compacted_end_offset", compacted_end_.value},
          {"has_mixed_revisions", revisions_.size() > 1 || revisions_.contains(0)}};
}

Result<SurvivorReader::ReplicaRead> SurvivorReader::read_replica(std::int64_t node_id,
                                                                 Offset offset) {
  const Json request{{"topic", partition_.at("topic")},
                     {"partition", partition_.at("partition")},
                     {"node_id", node_id},
                     {"offset", offset.value}};
  const Json response = TRY(client_.call_operation("partition.read_replica", request));
  std::string batches;
  if (!absl::Base64Unescape(response.at("batches").get_ref<const std::string&>(), &batches)) {
    return make_error(ErrorCode::kCorruption, "the batches of node {} are not Base64", node_id);
  }
  const auto get_offset = [&](const char* key) {
    return Offset{response.at(key).get<std::int64_t>()};
  };
  ReplicaRead read{
      .start = get_offset("start_offset"),
      .committed_end = get_offset("committed_end_offset"),
      .log_view = {response.at("log_position").at(0), response.at("log_position").at(1)},
      .head = response.at("log_position").at(2),
      .batches = Buffer::copy_from(to_bytes(batches)),
      // Release 1.5.0 sends neither.
      .compacted_end = Offset{response.value("compacted_end_offset", std::int64_t{0})},
      .revision = response.value("revision", std::uint64_t{0})};
  if (!response.at("damage_end_offset").is_null())
    read.damage_end = get_offset("damage_end_offset");
  return read;
}

Buffer SurvivorReader::accept_batches(const ReplicaRead& read) {
  const auto pass_removed_offsets = [&](Offset end) {
    position_ = std::max(position_, std::min(end, read.compacted_end));
  };
  compacted_end_ = std::max(compacted_end_, read.compacted_end);
  if (position_ < compacted_end_) revisions_.insert(read.revision);
  last_compacted_end_ = read.compacted_end;
  BufferBuilder accepted(read.batches.size());
  Bytes rest = read.batches;
  while (const std::optional<storage::BatchView> batch = storage::take_batch(rest)) {
    // DeleteRecords can leave start_ inside a batch.
    const Offset first_offset = std::max(batch->get_base_offset(), start_);
    // Another revision can have ended the batch earlier, because its later records were replaced.
    if (first_offset < position_ && batch->get_end_offset() > position_ &&
        position_ < compacted_end_) {
      skip_to_offset(batch->get_end_offset());
    }
    if (first_offset < position_ || batch->get_end_offset() <= position_) continue;
    pass_removed_offsets(first_offset);
    skip_to_offset(first_offset);
    accepted.append(batch->get_bytes());
    position_ = batch->get_end_offset();
  }
  if (read.batches.empty()) pass_removed_offsets(read.compacted_end);
  return accepted.finish();
}

void SurvivorReader::skip_to_offset(Offset offset) {
  append_range(missing_ranges_, std::exchange(position_, offset), offset);
}

}  // namespace vrlog::cli
