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
  // IDs and timestamps. They run one at a time, because each holds a whole batch in memory.
  std::list<std::pair<std::uint64_t, std::int64_t>> time_queries_;
  std::unique_ptr<io::DiskQueue> decompression_queue_;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
