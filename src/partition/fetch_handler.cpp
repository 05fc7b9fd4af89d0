#include "partition/fetch_handler.h"

#include "base/probe.h"

namespace vrlog::partition {
namespace {

constexpr std::uint32_t kMaxFetchSize = 8U << 20U;
constexpr Duration kMaxWait = 5min;
// During a slower commit, a successor may have taken over and deleted the records.
constexpr Duration kMaxUnconfirmedCommitDuration = 100ms;

// Returns batches with min_epoch in place of each lower leader epoch, which their CRC omits.
Buffer raise_batch_epochs(Buffer batches, LeaderEpoch min_epoch) {
  if (batches.empty() || BatchView(batches).get_leader_epoch() >= min_epoch) return batches;
  BufferBuilder output(batches.size());
  output.append(batches);
  Bytes remaining = batches;
  while (const auto batch = storage::take_batch(remaining)) {
    std::uint8_t* header = output.end() - remaining.size() - batch->get_size();
    batch_field::PartitionLeaderEpoch::store(header,
                                             std::max(batch->get_leader_epoch(), min_epoch).value);
  }
  return output.finish();
}

// Returns the size of the batches that start below limit, and the offset at which they end.
std::pair<std::size_t, Offset> measure_batches(Bytes batches, Offset limit) {
  std::pair<std::size_t, Offset> result;
  for (std::optional<BatchView> batch;
       (batch = storage::take_batch(batches)) && batch->get_base_offset() < limit;)
    result = {result.first + batch->get_size(), batch->get_end_offset()};
  return result;
}

}  // namespace

FetchHandler::FetchHandler(Context& context)
    : context_(context), timer_(context.loop.create_timer([this] {
        timer_deadline_ = MonotonicTime::max();
        resume_fetches();
      })) {}

void FetchHandler::handle_request(const FetchRequest& request, Responder responder) {
  cancel_fetch(request.wait_token);
  const Duration wait = std::min<Duration>(request.max_wait_ms * 1ms, kMaxWait);
  PendingFetch fetch{.request = request,
                     .responder = std::move(responder),
                     .deadline = context_.loop.get_monotonic_time() + wait};
  fetch.request.max_size = std::min(request.max_size, kMaxFetchSize);
  fetch.request.min_size = std::min(request.min_size, fetch.request.max_size);
  const FetchId id{request.wait_token, ++fetch_count_};
  const auto added = fetches_.emplace(id, std::move(fetch)).first;
  // The reads that follow such a query need no second confirmation.
  const bool announces_records =
      request.max_size == 0 && request.offset < get_readable_end(request);
  request.min_size == 0 || announces_records ? confirm_end_offset(id) : run_fetch(added);
}

void FetchHandler::handle_request(const CancelFetchRequest& request, Responder responder) {
  cancel_fetch(request.wait_token);
  responder.send_reply(make_reply(Status::kOk));
}

void FetchHandler::wake_fetches() {
  context_.leadership.record_commit(context_.state.log.end_offset);
  if (fetches_.empty()) return;
  has_new_records_ = true;
  wake_call_.schedule_call();
}

void FetchHandler::retry_fetches() {
  for (auto& [id, fetch] : fetches_) {
    if (fetch.resume_size) fetch.resume_size = 0;
  }
  wake_call_.schedule_call();
}

void FetchHandler::stop_leading() {
  context_.leadership = {};
  for (auto& [id, fetch] : std::exchange(fetches_, {})) fetch.responder.send_not_executed();
}

void FetchHandler::cancel_fetch(std::uint64_t wait_token) {
  const auto fetch = fetches_.lower_bound({wait_token, 0});
  if (wait_token != 0 && fetch != fetches_.end() && fetch->first.first == wait_token) {
    finish_fetch(fetch, Status::kOk);
  }
}

void FetchHandler::run_fetch(Iterator fetch) {
  const LogState& log = context_.state.log;
  const FetchRequest request = fetch->second.request;
  if (request.offset > log.end_offset && !fetch->second.is_leadership_confirmed) {
    hit_probe<"partition.fetch_beyond_end">();
    return confirm_end_offset(fetch->first);
  }
  // The start only rises, so even a deposed primary is right about an offset below it.
  if (request.offset < log.get_low_watermark() || request.offset > log.end_offset) {
    return finish_fetch(fetch, Status::kOffsetOutOfRange);
  }
  if (request.offset == get_readable_end(request) || request.max_size == 0) {
    if (request.min_size > 0 && suspend_fetch(fetch->second, request.min_size)) return;
    return finish_fetch(fetch, Status::kOk);
  }
  if (request.isolation == Isolation::kUnknown && log.transactions.end_offset > request.offset)
    return finish_fetch(fetch, Status::kRetry);
  context_.records.read_batches(
      request.offset, request.max_size,
      [this, id = fetch->first, read_limit = get_readable_end(request)](Result<Buffer> batches) {
        handle_read(id, read_limit, std::move(batches));
      });
}

void FetchHandler::confirm_end_offset(FetchId id) {
  context_.host.confirm_view(lifetime_.guard_callback([this, id](vsr::Outcome outcome) {
    const auto fetch = fetches_.find(id);
    if (fetch == fetches_.end()) return;
    if (outcome != vsr::Outcome::kCompleted) {
      return fetches_.extract(fetch).mapped().responder.send_not_executed();
    }
    fetch->second.is_leadership_confirmed = true;
    run_fetch(fetch);
  }));
}

void FetchHandler::handle_read(FetchId id, Offset read_limit, Result<Buffer> batches) {
  const auto fetch = fetches_.find(id);
  if (fetch == fetches_.end()) return;
  const FetchRequest& request = fetch->second.request;
  if (!batches) {
    if (request.offset < context_.state.log.start_offset) return run_fetch(fetch);
    // A repair usually ends before the deadline, and then the client sees no error.
    hit_probe<"partition.fetch_waits_for_repair">();
    if (!suspend_fetch(fetch->second, kMaxFetchSize)) finish_fetch(fetch, Status::kStorageError);
    return;
  }
  if (const LogState& log = context_.state.log; request.isolation != Isolation::kUncommitted &&
                                                log.transactions.end_offset > request.offset) {
    // An aborted range of the batches can have been trimmed during the read.
    if (request.offset < log.start_offset) return run_fetch(fetch);
    // The copy of a sealed group's transactions can have been discarded meanwhile.
    if (get_readable_end(request) < read_limit) return run_fetch(fetch);
    *batches = batches->slice(0, measure_batches(*batches, read_limit).first);
  }
  // Waiting adds nothing to a read that stopped short of the end.
  if (batches->size() < request.min_size && storage::find_end_offset(*batches) >= read_limit &&
      suspend_fetch(fetch->second, request.min_size - batches->size())) {
    return;
  }
  finish_fetch(fetch, Status::kOk,
               raise_batch_epochs(*std::move(batches), context_.config.min_record_epoch));
}

bool FetchHandler::suspend_fetch(PendingFetch& fetch, std::size_t missing_size) {
  if (context_.loop.get_monotonic_time() >= fetch.deadline) return false;
  // A marker makes more bytes readable than it has.
  if (get_readable_end(fetch.request) < context_.state.log.end_offset) missing_size = 1;
  fetch.resume_size = context_.statistics.appended_bytes + missing_size;
  start_timer(fetch.deadline);
  return true;
}

void FetchHandler::resume_fetches() {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const bool is_commit_late =
      std::exchange(has_new_records_, false) &&
      !context_.leadership.has_led_since(now - kMaxUnconfirmedCommitDuration);
  // A reply can add or remove fetches, so each is looked up again.
  absl::InlinedVector<FetchId, 8> ready_ids;
  for (auto& [id, fetch] : fetches_) {
    if (!fetch.resume_size) continue;
    if (*fetch.resume_size <= context_.statistics.appended_bytes || fetch.deadline <= now) {
      fetch.resume_size.reset();
      ready_ids.push_back(id);
    } else {
      start_timer(fetch.deadline);
    }
  }
  for (const FetchId& id : ready_ids) {
    const auto fetch = fetches_.find(id);
    if (fetch == fetches_.end()) continue;
    is_commit_late ? confirm_end_offset(id) : run_fetch(fetch);
  }
}

void FetchHandler::start_timer(MonotonicTime deadline) {
  if (deadline >= timer_deadline_) return;
  timer_deadline_ = deadline;
  timer_->start_timer(std::max(deadline - context_.loop.get_monotonic_time(), Duration::zero()));
}

void FetchHandler::finish_fetch(Iterator fetch, Status status, Buffer batches) {
  const FetchReply reply = make_reply(status, fetch->second.request, batches);
  const MonotonicTime answer_time = fetch->second.request.max_wait_ms > 0
                                        ? context_.loop.get_monotonic_time()
                                        : MonotonicTime::max();
  fetches_.extract(fetch).mapped().responder.send_reply(reply, std::move(batches), answer_time);
}

Offset FetchHandler::get_readable_end(const FetchRequest& request) const {
  const LogState& log = context_.state.log;
  if (request.isolation != Isolation::kCommitted) return log.end_offset;
  return std::clamp(request.offset, context_.get_stable_offset(), log.end_offset);
}

FetchReply FetchHandler::make_reply(Status status, const FetchRequest& request,
                                    Bytes batches) const {
  const LogState& log = context_.state.log;
  FetchReply reply{.status = status,
                   .leader_epoch = context_.get_visible_epoch(log.get_leader_epoch()),
                   .start_offset = log.get_low_watermark(),
                   .end_offset = get_readable_end(request)};
  if (request.isolation == Isolation::kUnknown || log.transactions.end_offset == Offset{})
    return reply;
  reply.transactions = {.high_watermark = log.end_offset,
                        .stable_offset = context_.get_stable_offset()};
  if (request.isolation == Isolation::kCommitted && !batches.empty()) {
    reply.transactions->aborted_ranges = context_.get_visible_transactions().list_aborted_ranges(
        request.offset, measure_batches(batches, log.end_offset).second);
  }
  return reply;
}

}  // namespace vrlog::partition
