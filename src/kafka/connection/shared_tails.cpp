#include "kafka/connection/shared_tails.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/probe.h"
#include "storage/segment/batch_view.h"
#include "storage/segment/segment_file.h"

namespace vrlog::kafka {
namespace {

// The most that one partition returns from memory, outside the output budget. A consumer that is
// further behind reads from the partition, whose cost for each request is then negligible.
constexpr std::uint32_t kMaxSharedSize = 64 * 1024;
constexpr std::size_t kMaxCachedSize = std::size_t{2} << 20U;
constexpr Duration kChunkLifetime = 100ms;
constexpr std::uint32_t kReadAheadWaitMs = 10'000;

// Returns nothing unless the partition has answered with Status::kOk.
std::optional<partition::FetchReply> parse_offsets(const vsr::Reply& reply) {
  if (reply.outcome != vsr::Outcome::kCompleted) return std::nullopt;
  const auto body = partition::parse_reply<partition::FetchReply>(reply);
  return body && body->status == partition::Status::kOk ? std::optional(*body) : std::nullopt;
}

}  // namespace

void SharedTails::submit_wait(GroupId group, const partition::FetchRequest& request,
                              LeaderEpoch leader_epoch, vsr::ReplyCallback on_reply) {
  const TailKey key{group, request.isolation};
  Tail& tail = tails_[key];
  const bool is_current = leader_epoch <= tail.leader_epoch;
  if (is_current && request.offset < tail.end_offset) {
    if (Buffer batches = read_chunks(tail, request.offset, tail.end_offset); !batches.empty()) {
      return loop_.defer_task(lifetime_.guard_callback(
          [reply = vsr::Reply{.body = tail.reply_body,
                              .data = std::move(batches),
                              .answer_time = tail.answer_time},
           on_reply = std::move(on_reply)]() mutable { on_reply(std::move(reply)); }));
    }
  }
  const bool is_at_end = is_current && request.offset == tail.end_offset;
  if (!tail.wait_deadline) {
    if (!is_at_end) {
      tail.chunks.clear();
      tail.end_offset = request.offset;
      tail.leader_epoch = leader_epoch;
    }
    start_wait(key, tail, request);
  } else if (!is_at_end || *tail.wait_deadline <= loop_.get_monotonic_time()) {
    // The shared wait may be at a former primary.
    return router_.submit_request(group, partition::make_request(request), std::move(on_reply));
  }
  tail.waiters.insert_or_assign(request.wait_token, std::move(on_reply));
}

void SharedTails::submit_query(GroupId group, const partition::FetchRequest& request,
                               vsr::ReplyCallback on_reply) {
  expire_chunks();
  const auto found = tails_.find({group, request.isolation});
  if (found == tails_.end() || !found->second.covers_offset(request.offset))
    return router_.submit_request(group, partition::make_request(request), std::move(on_reply));
  Tail& tail = found->second;
  tail.next_queries.push_back({request, std::move(on_reply)});
  if (std::exchange(tail.has_query, true)) return;
  // The Fetch requests of one iteration share the query. has_query keeps the tail in tails_.
  loop_.defer_task(
      lifetime_.guard_callback([this, key = found->first] { start_query(key, tails_.at(key)); }));
}

// Returns the batches from start_offset, or nothing if they exceed kMaxSharedSize.
Buffer SharedTails::read_chunks(const Tail& tail, Offset start_offset, Offset max_end_offset) {
  if (!tail.covers_offset(start_offset)) return {};
  const auto first = std::ranges::upper_bound(tail.chunks, start_offset, {}, &Chunk::end_offset);
  auto end = first;
  std::size_t size = 0;
  for (; end != tail.chunks.end() && end->end_offset <= max_end_offset; ++end) {
    size += end->batches.size();
    if (size > kMaxSharedSize) return {};
  }
  if (first == end) return {};
  std::size_t skipped_size = 0;
  Bytes batches = first->batches;
  while (const auto batch = storage::take_batch(batches)) {
    if (batch->get_end_offset() > start_offset) break;
    skipped_size += batch->get_size();
  }
  if (std::next(first) == end) return first->batches.slice(skipped_size, size - skipped_size);
  BufferBuilder output(size - skipped_size);
  for (auto chunk = first; chunk != end; ++chunk)
    output.append(Bytes(chunk->batches).subspan(std::exchange(skipped_size, 0)));
  return output.finish();
}

void SharedTails::start_wait(TailKey key, Tail& tail, const partition::FetchRequest& request) {
  partition::FetchRequest shared = request;
  shared.max_size = std::max(request.max_size, kMaxSharedSize);
  // Later requests of the consumer that started the wait must not end it.
  shared.wait_token = 0;
  tail.wait_deadline = loop_.get_monotonic_time() + (request.max_wait_ms * 1ms);
  router_.submit_request(key.first, partition::make_request(shared),
                         lifetime_.guard_callback([this, key](const vsr::Reply& reply) {
                           handle_wait_reply(key, reply);
                         }));
}

// The records arrive while the primary confirms the offsets of a query.
void SharedTails::read_ahead(TailKey key, Tail& tail) {
  if (tail.wait_deadline || tail.chunks.empty()) return;
  start_wait(key, tail,
             {.offset = tail.end_offset,
              .max_size = 0,
              .max_wait_ms = kReadAheadWaitMs,
              .isolation = key.second});
}

void SharedTails::handle_wait_reply(TailKey key, const vsr::Reply& reply) {
  expire_chunks();
  Tail& tail = tails_.at(key);
  tail.wait_deadline.reset();
  auto waiters = std::exchange(tail.waiters, {});
  if (!add_chunk(key, tail, reply)) tail.chunks.clear();
  if (tail.has_query) read_ahead(key, tail);
  remove_tail_if_unused(key, tail);
  if (waiters.size() > 1) hit_probe<"kafka.wait_shared">();
  for (auto& [wait_token, on_reply] : waiters) on_reply(reply);
}

bool SharedTails::add_chunk(TailKey key, Tail& tail, const vsr::Reply& reply) {
  const std::size_t size = reply.data.size();
  if (size == 0 || size > kMaxSharedSize) return false;
  const std::optional<partition::FetchReply> offsets = parse_offsets(reply);
  // A chunk is served with the body of a later reply, which would lack its aborted ranges.
  if (!offsets || (offsets->transactions && !offsets->transactions->aborted_ranges.empty()))
    return false;
  // After a restore, another epoch can have other records at the same offsets.
  if (std::exchange(tail.leader_epoch, offsets->leader_epoch) != offsets->leader_epoch)
    tail.chunks.clear();
  const Offset start_offset = tail.end_offset;
  Bytes batches = reply.data;
  while (const auto batch = storage::take_batch(batches)) tail.end_offset = batch->get_end_offset();
  // reply.data can be a part of a much larger block.
  tail.chunks.push_element(
      Chunk{++last_chunk_id_, start_offset, tail.end_offset, Buffer::copy_from(reply.data)});
  tail.reply_body = reply.body;
  tail.answer_time = reply.answer_time;
  expiries_.push_element(
      ChunkExpiry{key, last_chunk_id_, size, loop_.get_monotonic_time() + kChunkLifetime});
  cached_size_ += size;
  return true;
}

void SharedTails::start_query(TailKey key, Tail& tail) {
  std::vector<Query> queries = std::exchange(tail.next_queries, {});
  // The primary confirms its offsets if the lowest of the queries has records to read.
  partition::FetchRequest shared = std::ranges::min_element(queries, {}, [](const Query& query) {
                                     return query.request.offset;
                                   })->request;
  shared.wait_token = 0;
  tail.has_query = true;
  read_ahead(key, tail);
  router_.submit_request(key.first, partition::make_request(shared),
                         lifetime_.guard_callback([this, key, queries = std::move(queries)](
                                                      const vsr::Reply& reply) mutable {
                           handle_query_reply(key, std::move(queries), reply);
                         }));
}

void SharedTails::handle_query_reply(TailKey key, std::vector<Query> queries,
                                     const vsr::Reply& reply) {
  expire_chunks();
  const std::optional<partition::FetchReply> offsets = parse_offsets(reply);
  // has_query keeps it in tails_.
  Tail& tail = tails_.at(key);
  for (Query& query : queries) {
    const Offset offset = query.request.offset;
    if (offsets && offset >= offsets->start_offset && offset <= offsets->end_offset) {
      const bool is_same_log = offsets->leader_epoch == tail.leader_epoch;
      query.on_reply(
          {.body = reply.body,
           .data = is_same_log ? read_chunks(tail, offset, offsets->end_offset) : Buffer{}});
    } else if (reply.outcome != vsr::Outcome::kCompleted) {
      query.on_reply(reply);
    } else {
      // Whether an offset is out of range is the primary's decision for that offset.
      router_.submit_request(key.first, partition::make_request(query.request),
                             std::move(query.on_reply));
    }
  }
  tail.has_query = false;
  tail.next_queries.empty() ? remove_tail_if_unused(key, tail) : start_query(key, tail);
}

void SharedTails::expire_chunks() {
  const MonotonicTime now = loop_.get_monotonic_time();
  while (!expiries_.empty() && (cached_size_ > kMaxCachedSize || expiries_.front().time <= now)) {
    const ChunkExpiry expiry = expiries_.pop_element();
    cached_size_ -= expiry.size;
    const auto found = tails_.find(expiry.key);
    if (found == tails_.end()) continue;
    RingQueue<Chunk>& chunks = found->second.chunks;
    if (chunks.empty() || chunks.front().id != expiry.chunk_id) continue;
    chunks.pop_front();
    chunks.shrink_if_empty();
    remove_tail_if_unused(expiry.key, found->second);
  }
}

void SharedTails::remove_tail_if_unused(TailKey key, const Tail& tail) {
  if (!tail.wait_deadline && !tail.has_query && tail.chunks.empty()) tails_.erase(key);
}

}  // namespace vrlog::kafka
