#include "partition/offset_handler.h"

#include <numeric>

namespace vrlog::partition {
namespace {

ListOffsetReply find_record_by_time(const Result<Buffer>& batch, Offset start,
                                    std::int64_t timestamp) {
  ListOffsetReply reply;
  const auto visit_record = [&](const Record& record) {
    if (reply.offset >= Offset{0} || record.offset < start || record.timestamp < timestamp) return;
    reply.offset = record.offset;
    reply.timestamp = record.timestamp;
    reply.offset_epoch = BatchView(*batch).get_leader_epoch();
  };
  if (!batch || !for_each_record(*batch, visit_record, false))
    return {.status = Status::kStorageError};
  return reply;
}

// Returns whether epoch was used by another topic of this name. previous_epoch is the log's highest
// visible epoch at or below it.
bool is_foreign_epoch(const Context& context, LeaderEpoch epoch, LeaderEpoch previous_epoch) {
  const TopicConfig& config = context.config;
  // Each undelete that follows another topic of this name raises it, and a revert clears it.
  if (config.min_record_epoch > LeaderEpoch{}) return epoch < config.min_record_epoch;
  if (!config.has_successor && !config.is_renamed) return false;
  // The log omits its own epochs that have no records. Those of the next topic start 100 higher.
  constexpr std::int32_t kMaxEmptyEpochCount = 50;
  // An epoch below the host's minimum continued this log before a restore.
  return epoch > previous_epoch + kMaxEmptyEpochCount && epoch < config.min_leader_epoch &&
         epoch >= context.host.get_min_leader_epoch();
}

void hide_unstable_offset(const Context& context, const ListOffsetRequest& request,
                          ListOffsetReply& reply) {
  const Offset stable_offset = context.get_stable_offset();
  if (request.isolation != Isolation::kCommitted || request.timestamp == kEarliestTimestamp ||
      reply.offset < stable_offset)
    return;
  if (request.timestamp == kLatestTimestamp) {
    reply.offset = stable_offset;
    reply.offset_epoch = context.state.log.find_epoch_of_offset(stable_offset);
  } else {
    reply = {.leader_epoch = reply.leader_epoch};
  }
}

}  // namespace

template <typename Body>
void OffsetHandler::finish_query(std::uint64_t id, Body reply) {
  reply.leader_epoch = context_.get_visible_epoch(context_.state.log.get_leader_epoch());
  if constexpr (std::is_same_v<Body, ListOffsetReply>) {
    if (const auto query = queries_.find(id); query != queries_.end())
      hide_unstable_offset(context_, std::get<ListOffsetRequest>(query->second.query), reply);
    if (reply.offset >= Offset{0})
      reply.offset_epoch = context_.get_visible_epoch(reply.offset_epoch);
  }
  if (auto node = queries_.extract(id)) node.mapped().responder.send_reply(reply);
}

void OffsetHandler::handle_request(const Query& query, Responder responder) {
  queries_.emplace(next_id_++, PendingQuery{query, std::move(responder)});
}

void OffsetHandler::flush_queries() {
  if (first_unflushed_id_ == next_id_) return;
  auto on_confirmed = [this, first_id = std::exchange(first_unflushed_id_, next_id_),
                       end_id = next_id_](vsr::Outcome outcome) {
    for (std::uint64_t id = first_id; id < end_id; ++id) {
      const auto found = queries_.find(id);
      if (found == queries_.end()) continue;
      if (outcome == vsr::Outcome::kCompleted) {
        std::visit([&](auto request) { run_query(id, request); }, found->second.query);
      } else {
        queries_.extract(found).mapped().responder.send_not_executed();
      }
    }
  };
  context_.host.confirm_leadership(lifetime_.guard_callback(on_confirmed));
}

void OffsetHandler::stop_leading() {
  first_unflushed_id_ = next_id_;
  for (auto& [id, query] : std::exchange(queries_, {})) query.responder.send_not_executed();
}

void OffsetHandler::run_query(std::uint64_t id, ListOffsetRequest request) {
  const LogState& log = context_.state.log;
  const std::int64_t timestamp = request.timestamp;
  if (timestamp == kLatestTimestamp || timestamp == kEarliestTimestamp) {
    const Offset offset = timestamp == kLatestTimestamp ? log.end_offset : log.get_low_watermark();
    return finish_query(
        id, ListOffsetReply{.offset = offset, .offset_epoch = log.find_epoch_of_offset(offset)});
  }
  if (timestamp == kMaxTimestamp) {
    std::int64_t upper_bound = 0;
    for (const RetentionSpan& span : log.spans)
      upper_bound = std::max(upper_bound, span.max_timestamp);
    time_queries_.push_back({id, upper_bound, upper_bound});
  } else if (timestamp >= 0) {
    time_queries_.push_back({id, timestamp});
  } else {
    return finish_query(id, ListOffsetReply{.status = Status::kInvalidRequest});
  }
  if (time_queries_.size() == 1) start_time_query();
}

void OffsetHandler::start_time_query(Offset start) {
  const std::int64_t timestamp = time_queries_.front().timestamp;
  if (!queries_.contains(time_queries_.front().id)) return finish_time_query({});
  const auto search_batch = [this, timestamp](const Result<Buffer>& batch) {
    const Offset low_watermark = context_.state.log.get_low_watermark();
    const auto find_record = [=] { return find_record_by_time(batch, low_watermark, timestamp); };
    const auto handle_reply = [=, this](ListOffsetReply reply) {
      if (reply.status == Status::kOk && reply.offset < Offset{0} && !batch->empty() &&
          BatchView(*batch).get_base_offset() < low_watermark) {
        // Only deleted records of the batch reach timestamp.
        return start_time_query(BatchView(*batch).get_end_offset());
      }
      finish_time_query(reply);
    };
    if (!batch || !is_compressed(*batch)) return handle_reply(find_record());
    decompression_queue_ = context_.loop.create_disk_queue(io::DiskPriority::kLargeDecompression);
    decompression_queue_->submit_job([find_record](io::Disk& /*disk*/) { return find_record(); },
                                     handle_reply);
  };
  context_.records.find_batch_by_time(start, timestamp, search_batch);
}

// The first lookup succeeds unless the record with the highest timestamp of a span is deleted.
bool OffsetHandler::TimeQuery::narrow_search(const ListOffsetReply& reply) {
  if (reply.offset >= Offset{0}) {
    best = reply;
  } else {
    upper_bound = timestamp - 1;
  }
  if (best.timestamp >= *upper_bound) return false;
  timestamp = std::midpoint(*upper_bound, best.timestamp);
  return true;
}

void OffsetHandler::finish_time_query(ListOffsetReply reply) {
  if (TimeQuery& query = time_queries_.front();
      query.upper_bound && reply.status == Status::kOk && queries_.contains(query.id)) {
    if (query.narrow_search(reply))
      return context_.loop.post_task(lifetime_.guard_callback([this] { start_time_query(); }));
    reply = query.best;
  }
  // A cached batch is searched without any I/O, so the next query waits for another iteration.
  context_.loop.post_task(lifetime_.guard_callback([this] {
    time_queries_.pop_front();
    if (!time_queries_.empty()) start_time_query();
  }));
  finish_query(time_queries_.front().id, reply);
}

void OffsetHandler::run_query(std::uint64_t id, EpochEndRequest request) {
  const LogState& log = context_.state.log;
  EpochEndReply reply;
  if (request.epoch >= LeaderEpoch{0} &&
      request.epoch <= context_.get_visible_epoch(log.get_leader_epoch())) {
    const auto next = std::ranges::upper_bound(log.epochs, request.epoch, {}, &EpochStart::epoch);
    reply.epoch = context_.get_visible_epoch(next == log.epochs.begin() ? request.epoch
                                                                        : std::prev(next)->epoch);
    reply.end_offset = next == log.epochs.end()
                           ? log.end_offset
                           : std::max(next->start_offset, log.get_low_watermark());
    if (is_foreign_epoch(context_, request.epoch, reply.epoch)) {
      // The client's log has no record in common with this one.
      reply.end_offset = log.get_low_watermark();
      reply.epoch = context_.get_visible_epoch(log.find_epoch_of_offset(reply.end_offset));
    }
  }
  finish_query(id, reply);
}

}  // namespace vrlog::partition
