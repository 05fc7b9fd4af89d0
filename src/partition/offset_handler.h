#pragma once

#include <list>
#include <map>
#include <variant>

#include "base/lifetime.h"
#include "partition/context.h"

namespace vrlog::partition {

// Answers ListOffsetRequest and EpochEndRequest. A stale answer makes a consumer skip or repeat
// records, so each waits until a majority has confirmed that this replica leads.
class OffsetHandler {
 public:
  using Query = std::variant<ListOffsetRequest, EpochEndRequest>;

  explicit OffsetHandler(Context& context) : context_(context) {}

  void handle_request(const Query& query, Responder responder);
  // Starts one confirmation for the queries received since the last call.
  void flush_queries();
  void stop_leading();

 private:
  struct PendingQuery {
    Query query;
    Responder responder;
  };

  struct TimeQuery {
    std::uint64_t id = 0;
    std::int64_t timestamp = 0;
    // For kMaxTimestamp: no readable record exceeds upper_bound, and best is the highest found.
    std::optional<std::int64_t> upper_bound;
    ListOffsetReply best;

    // Takes the reply for timestamp. Returns true if it has chosen another timestamp to look up.
    bool narrow_search(const ListOffsetReply& reply);
  };

  void run_query(std::uint64_t id, ListOffsetRequest request);
  void run_query(std::uint64_t id, EpochEndRequest request);
  // Runs the first of time_queries_, on the batches from start.
  void start_time_query(Offset start = {});
  void finish_time_query(ListOffsetReply reply);
  template <typename Body>
  void finish_query(std::uint64_t id, Body reply);

  Context& context_;
  std::map<std::uint64_t, PendingQuery> queries_;
  std::uint64_t next_id_ = 0;
  std::uint64_t first_unflushed_id_ = 0;
  // They run one at a time, because each holds a whole batch in memory.
  std::list<TimeQuery> time_queries_;
  std::unique_ptr<io::DiskQueue> decompression_queue_;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
