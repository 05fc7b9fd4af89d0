#pragma once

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
  template <typename Body>
  void finish_query(std::uint64_t id, Body reply);

  Context& context_;
  std::map<std::uint64_t, PendingQuery> queries_;
  std::uint64_t next_id_ = 0;
  std::uint64_t first_unflushed_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
