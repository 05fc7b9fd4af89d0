#pragma once

#include <map>

#include "base/lifetime.h"
#include "io/deferred_call.h"
#include "partition/context.h"

namespace vrlog::partition {

// Serves fetches on the primary, and holds those that wait for records.
class FetchHandler {
 public:
  explicit FetchHandler(Context& context);

  void handle_request(const FetchRequest& request, Responder responder);
  void handle_request(const CancelFetchRequest& request, Responder responder);
  // The fetches that now have enough records resume at the end of this iteration.
  void wake_fetches();
  // Every waiting fetch reads again, because records were repaired.
  void retry_fetches();
  void stop_leading();

 private:
  // The wait token, and a sequence number.
  using FetchId = std::pair<std::uint64_t, std::uint64_t>;

  struct PendingFetch {
    FetchRequest request;
    Responder responder;
    MonotonicTime deadline;
    // While it waits, the value of PartitionStatistics::appended_bytes that resumes it.
    std::optional<std::uint64_t> resume_size;
    bool is_leadership_confirmed = false;
  };

  using Iterator = std::map<FetchId, PendingFetch>::iterator;

  void cancel_fetch(std::uint64_t wait_token);
  void run_fetch(Iterator fetch);
  void confirm_end_offset(FetchId id);
  void handle_read(FetchId id, Offset read_limit, Result<Buffer> batches);
  // Returns false if the fetch has reached its deadline.
  bool suspend_fetch(PendingFetch& fetch, std::size_t missing_size);
  void resume_fetches();
  void start_timer(MonotonicTime deadline);
  void finish_fetch(Iterator fetch, Status status, Buffer batches = {});
  // Returns the end of the records that request may read.
  Offset get_readable_end(const FetchRequest& request) const;
  FetchReply make_reply(Status status, const FetchRequest& request = {}, Bytes batches = {}) const;

  Context& context_;
  std::map<FetchId, PendingFetch> fetches_;
  std::uint64_t fetch_count_ = 0;
  // Records were committed since fetches last resumed.
  bool has_new_records_ = false;
  std::unique_ptr<io::Timer> timer_;
  MonotonicTime timer_deadline_ = MonotonicTime::max();
  io::DeferredCall wake_call_{context_.loop, [this] { resume_fetches(); }};
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
