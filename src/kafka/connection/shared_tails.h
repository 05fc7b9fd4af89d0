#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "base/ring_queue.h"
#include "io/event_loop.h"
#include "partition/requests.h"

namespace vrlog::kafka {

// Combines the requests of one event loop's consumers at the end of a partition. They share one
// wait, one query of the offsets at a time, and the batches that the latest waits returned. Each
// consumer checks its own rights and leader epoch. See journal/design/tail-reads.md.
//
// Both functions call on_reply at most once, and never inside the call.
class SharedTails {
 public:
  SharedTails(io::EventLoop& loop, vsr::RequestRouter& router) : loop_(loop), router_(router) {}

  // Waits for records at request.offset, which was the end of the log at leader_epoch. The reply
  // can have the deadline and the size limit of another consumer's request. A later wait with the
  // same wait_token can replace this one.
  void submit_wait(GroupId group, const partition::FetchRequest& request, LeaderEpoch leader_epoch,
                   vsr::ReplyCallback on_reply);

  // Asks for the offsets with a request that is sent after this call, so they are as current as
  // those of a separate request. The reply may have batches from request.offset as its data.
  void submit_query(GroupId group, const partition::FetchRequest& request,
                    vsr::ReplyCallback on_reply);

 private:
  using TailKey = std::pair<GroupId, partition::Isolation>;

  // The data of one reply to a wait.
  struct Chunk {
    std::uint64_t id = 0;
    Offset start_offset;
    Offset end_offset;
    Buffer batches;
  };

  struct Query {
    partition::FetchRequest request;
    vsr::ReplyCallback on_reply;
  };

  struct Tail {
    // The offset of the current or next wait. chunks are consecutive, and end there.
    Offset end_offset;
    LeaderEpoch leader_epoch;
    RingQueue<Chunk> chunks;
    // Those of the reply with the last chunk.
    Buffer reply_body;
    MonotonicTime answer_time;
    // Present while a wait is in progress.
    std::optional<MonotonicTime> wait_deadline;
    // By wait token.
    absl::btree_map<std::uint64_t, vsr::ReplyCallback> waiters;
    bool has_query = false;
    // They arrived after the query in progress was sent.
    std::vector<Query> next_queries;

    bool covers_offset(Offset offset) const {
      return offset <= end_offset &&
             offset >= (chunks.empty() ? end_offset : chunks.front().start_offset);
    }
  };

  struct ChunkExpiry {
    TailKey key;
    std::uint64_t chunk_id = 0;
    std::size_t size = 0;
    MonotonicTime time;
  };

  static Buffer read_chunks(const Tail& tail, Offset start_offset, Offset max_end_offset);

  void start_wait(TailKey key, Tail& tail, const partition::FetchRequest& request);
  void read_ahead(TailKey key, Tail& tail);
  void handle_wait_reply(TailKey key, const vsr::Reply& reply);
  bool add_chunk(TailKey key, Tail& tail, const vsr::Reply& reply);
  void start_query(TailKey key, Tail& tail);
  void handle_query_reply(TailKey key, std::vector<Query> queries, const vsr::Reply& reply);
  void expire_chunks();
  void remove_tail_if_unused(TailKey key, const Tail& tail);

  io::EventLoop& loop_;
  vsr::RequestRouter& router_;
  absl::node_hash_map<TailKey, Tail> tails_;
  // Of all partitions, oldest first. cached_size_ is the sum of their sizes.
  RingQueue<ChunkExpiry> expiries_;
  std::size_t cached_size_ = 0;
  std::uint64_t last_chunk_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace vrlog::kafka
