#include <absl/container/inlined_vector.h>

#include <ranges>

#include "base/concatenate.h"
#include "base/probe.h"
#include "base/ring_queue.h"
#include "kafka/connection/connection.h"
#include "kafka/connection/fetch_session.h"
#include "kafka/connection/fetch_waits.h"
#include "kafka/handlers/aborted_transactions.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"
#include "kafka/handlers/partition_reply.h"
#include "kafka/handlers/query_pacer.h"
#include "storage/segment/segment_file.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr ApiVersion kFirstReadReplicaVersion = 11;
constexpr ApiVersion kLastKafkajsVersion = 11;
// Earlier versions cannot carry the address of the leader that they name.
constexpr ApiVersion kFirstLeaderHintVersion = 16;
constexpr std::int32_t kMaxWaitMs = 60'000;
// Partitions wait this much longer than the client asked, so that the connection's later Fetch
// requests can adopt the waits. It also bounds the age of a reported log start offset.
constexpr std::uint32_t kWaitExtensionMs = 10'000;
// A reply to an adopted wait may precede the Fetch by this much, which is the resolution of
// vsr::Reply::answer_time for a forwarded reply.
constexpr Duration kMaxAnswerAge = 2ms;
// How long a partition without known offsets can delay the others before it gets an error. It
// covers a change of primary.
constexpr Duration kMaxOffsetsWait = 1s;
// How long FENCED_LEADER_EPOCH waits for this node to learn the new leader.
constexpr Duration kMaxLeaderWait = 500ms;
constexpr Duration kLeaderPollInterval = 5ms;
constexpr Duration kBudgetRetryInterval = 5ms;
// A longer wait closes stalled clients. Reads in progress can fill the budget for a shorter time.
constexpr Duration kMaxBudgetWait = 200ms;
// Reserved for a read until the connection has measured a batch of the topic.
constexpr std::int64_t kAssumedBatchSize = 1024 * 1024;
// The size of a response while the shard's output budget is low. A writable socket usually accepts
// all of it, so it takes no memory even if the client does not read it.
constexpr std::int64_t kReducedFetchSize = 128 * 1024;
// A response up to this size does not wait for the output budget, so that a consumer at the end of
// a log is not delayed by the large responses of others.
constexpr std::int64_t kMaxUnbudgetedSize = 32 * 1024;
// A partition that returned more gets no wait until the next Fetch: its records would probably
// arrive before that Fetch and be read twice.
constexpr std::int64_t kMaxTailingSize = 16 * 1024;
// This many partitions with unread records are always queried. A further one gets a wait at its
// end, and no query until that wait ends or the response has room for its records.
constexpr std::size_t kMinBacklogQueryCount = 32;
constexpr std::size_t kMaxBacklogQueryCount = 128;
// The most reads that one Fetch has in progress, or starts in one event-loop iteration.
constexpr std::size_t kMaxReadCount = 128;

// One Fetch request. A partition without a wait to adopt is first asked for its offsets, which
// takes no memory. If it has records, they are read within the budgets; otherwise a wait is
// started. The first partition of the request that has records gets at least one batch, whichever
// partition replies first.
class FetchOperation final : public FetchWaits::Listener,
                             public std::enable_shared_from_this<FetchOperation> {
 public:
  FetchOperation(const CallPointer& call, const FetchRequest& request)
      : call_(call),
        context_(call->context),
        waits_(call->get_connection().get_fetch_waits()),
        wait_token_(call->get_connection().get_session().nonce),
        max_wait_ms_(std::clamp(request.max_wait_ms, 0, kMaxWaitMs)),
        isolation_(context_.choose_isolation(request.isolation_level)),
        min_size_(request.min_bytes),
        max_size_(std::clamp<std::int64_t>(request.max_bytes, 1, context_.options.max_fetch_size)) {
    // Cursors point to the elements, so the vectors must not grow.
    response_.topics.reserve(request.topics.size());
    std::size_t partition_count = 0;
    for (const FetchTopic& topic : request.topics) partition_count += topic.partitions.size();
    cursors_.reserve(partition_count);
    CursorIndex cursor_index;
    for (const FetchTopic& topic : request.topics) add_topic(topic, cursor_index);
  }

  void start_queries() {
    waits_.set_listener(weak_from_this(), isolation_);
    for (Cursor& cursor : cursors_) {
      waits_.get_validations().record_fetch(cursor.group, cursor.client_epoch);
      if (is_long_poll() && adopt_wait(cursor)) continue;
      ++query_count_;
      cursor.is_query_pending = true;
      queued_cursors_.push_element(&cursor);
    }
    const auto is_new = [this](const Cursor* cursor) {
      return !history_->has_partition(cursor->group);
    };
    if (std::ranges::count_if(queued_cursors_, is_new) > std::ssize(queued_cursors_) / 2)
      pacer_ = QueryPacer::create_for_scan(queued_cursors_.size());
    submit_queued_queries();
    advance_operation();
  }

  void handle_wait_reply(std::size_t cursor_index, vsr::Reply reply) override {
    Cursor& cursor = cursors_[cursor_index];
    if (std::exchange(cursor.has_adopted_wait, false) && call_->is_active() &&
        reply.outcome == vsr::Outcome::kCompleted &&
        (reply.data.empty() || reply.answer_time < start_time_ - kMaxAnswerAge)) {
      // Records can have been appended and deleted between the answer and this Fetch. A reply
      // without records may also have been answered before its answer_time.
      hit_probe<"kafka.adopted_wait_outdated">();
      // Among thousands of partitions, some wait always expires, which must not delay a response.
      if (!reply.data.empty() || !is_response_due()) start_query(cursor);
      return;
    }
    handle_reply(cursor, Step::kWait, std::move(reply));
  }

 private:
  enum class Step : std::uint8_t { kQuery, kRead, kWait };

  struct Cursor {
    // Aggregate initialization would build, zero and move a temporary for each partition.
    Cursor(GroupId cursor_group, FetchPartitionResponse& cursor_result)
        : group(cursor_group), result(&cursor_result) {}

    GroupId group;
    Offset offset;
    std::int32_t client_epoch = -1;
    // What partition_max_bytes still allows.
    std::int64_t remaining_size = 0;
    FetchPartitionResponse* result = nullptr;
    std::int64_t reserved_size = 0;
    MonotonicTime query_time;
    bool is_query_pending = false;
    bool has_adopted_wait = false;
    // A size limit has left records out, so the client's throughput depends on its request rate.
    bool has_backlog = false;
    // From the partition's latest successful reply.
    partition::FetchReply offsets;
    absl::InlinedVector<Buffer, 1> chunks;
  };

  using CursorIndex = PartitionMap<Cursor*>;

  // Any other request is answered at once, so it could overtake the reply to an adopted wait.
  bool is_long_poll() const { return max_wait_ms_ > 0 && min_size_ > 0; }

  bool is_response_due() const {
    return should_stop_waiting_ || record_size_ >= min_size_ || !readable_cursors_.empty() ||
           loop_.get_monotonic_time() >= start_time_ + (max_wait_ms_ * 1ms);
  }

  std::size_t get_index(const Cursor& cursor) const { return &cursor - cursors_.data(); }

  void add_topic(const FetchTopic& topic, CursorIndex& cursor_index) {
    const TopicAccess access = call_->frame.version >= 13
                                   ? call_->access_topic(Right::kRead, topic.topic_id)
                                   : call_->access_topic(Right::kRead, topic.name);
    response_.topics.push_back({topic.name, topic.topic_id});
    auto& results = response_.topics.back().partitions;
    results.reserve(topic.partitions.size());
    const bool is_shedding = context_.migration.get_shedding_time().has_value();
    for (const FetchPartition& query : topic.partitions) {
      const GroupId group = access.get_group(query.index);
      KafkaError error = context_.check_serving(access, query.index);
      if (const auto replica =
              error == kNoError && is_shedding ? claim_read_replica(group) : std::nullopt) {
        results.push_back({.index = query.index,
                           .preferred_read_replica = static_cast<std::int32_t>(replica->value)});
        should_stop_waiting_ = true;
        continue;
      }
      if (error == kNoError && call_->get_connection().get_hints().should_refuse_fetch(group)) {
        error = kNotLeaderOrFollower;
      }
      if (error != kNoError) {
        results.push_back({.index = query.index});
        set_error(group, error, results.back());
        continue;
      }
      // As in Kafka, a repeated partition has its first position and its last values.
      Cursor*& cursor = cursor_index[group];
      if (cursor == nullptr) {
        results.emplace_back().index = query.index;
        cursor = &cursors_.emplace_back(group, results.back());
      }
      cursor->offset = Offset(query.fetch_offset);
      cursor->client_epoch = query.current_leader_epoch;
      cursor->remaining_size = std::max(query.max_bytes, 1);
    }
  }

  // While this node sheds its clients, returns the leader of group, once. A consumer follows it
  // without the back-off of a refusal (KIP-392), which only a consumer that stays gets.
  std::optional<NodeId> claim_read_replica(GroupId group) {
    const std::optional<MonotonicTime> shedding_time = context_.migration.get_shedding_time();
    if (!shedding_time || call_->frame.version < kFirstReadReplicaVersion ||
        !call_->get_connection().get_hints().has_software_name()) {
      return std::nullopt;
    }
    const PartitionInfo partition = context_.backend.describe_partition(group);
    const NodeId leader = partition.leader;
    if (leader == NodeId{} || leader == context_.options.node_id ||
        leader != context_.migration.choose_leader(partition) ||
        !history_->claim_redirection(group, *shedding_time)) {
      return std::nullopt;
    }
    ++context_.statistics.hint_count;
    return leader;
  }

  void set_error(GroupId group, KafkaError error, FetchPartitionResponse& result) {
    // Clients that use versions below 6 do not know kStorageError.
    if (error == kStorageError && call_->frame.version < 6) error = kNotLeaderOrFollower;
    result.error = error;
    if ((error == kNotLeaderOrFollower || error == kFencedLeaderEpoch) &&
        call_->frame.version >= kFirstLeaderHintVersion &&
        !call_->get_connection().get_hints().is_refresh_expected()) {
      // A fenced client needs the new epoch also if it stays here. Its Metadata request goes to any
      // node, and it backs off for 500 ms if that one has not learned the epoch yet.
      result.current_leader = context_.add_leader_hint(
          group, response_.node_endpoints, /*may_name_local_node=*/error == kFencedLeaderEpoch);
    }
    should_stop_waiting_ = true;
  }

  static void set_offsets(Cursor& cursor, const partition::FetchReply& offsets) {
    cursor.offsets = offsets;
    cursor.result->high_watermark = cursor.result->last_stable_offset = offsets.end_offset.value;
    cursor.result->log_start_offset = offsets.start_offset.value;
    if (!offsets.transactions) return;
    cursor.result->high_watermark = offsets.transactions->high_watermark.value;
    cursor.result->last_stable_offset = offsets.transactions->stable_offset.value;
  }

  // Returns whether cursor needs no query, because a wait shows that its offsets are current.
  bool adopt_wait(Cursor& cursor) {
    const partition::FetchReply* offsets = waits_.adopt_wait(
        cursor.group, cursor.offset, cursor.client_epoch, get_index(cursor), start_time_);
    if (offsets == nullptr) return false;
    if (cursor.offset == offsets->end_offset) {
      cursor.has_adopted_wait = true;
    } else if (claim_backlog_query(cursor, offsets->end_offset - cursor.offset)) {
      waits_.forget_wait(cursor.group);
      return false;
    } else {
      hit_probe<"kafka.backlog_query_skipped">();
      cursor.has_backlog = should_stop_waiting_ = true;
    }
    set_offsets(cursor, *offsets);
    return true;
  }

  // Returns false if the backlogs before that of cursor will probably fill the response.
  bool claim_backlog_query(const Cursor& cursor, std::int64_t record_count) {
    if (backlog_query_count_ >=
        (backlog_size_ < max_size_ ? kMaxBacklogQueryCount : kMinBacklogQueryCount))
      return false;
    ++backlog_query_count_;
    backlog_size_ +=
        history_->estimate_read_size(cursor.group.topic, record_count, cursor.remaining_size)
            .value_or(kAssumedBatchSize);
    return true;
  }

  void start_query(Cursor& cursor) {
    ++query_count_;
    cursor.is_query_pending = true;
    submit_fetch(cursor, Step::kQuery, 0);
  }

  std::size_t count_submitted_queries() const { return query_count_ - queued_cursors_.size(); }

  void submit_queued_queries() {
    std::size_t count = pacer_.start_burst(count_submitted_queries(), loop_.get_monotonic_time());
    for (; count > 0 && !queued_cursors_.empty(); --count)
      submit_fetch(*queued_cursors_.pop_element(), Step::kQuery, 0);
  }

  void schedule_queued_queries() {
    const Duration delay =
        pacer_.plan_next_burst(count_submitted_queries(), loop_.get_monotonic_time());
    call_->start_timer(delay, [self = shared_from_this()] {
      self->submit_queued_queries();
      self->advance_operation();
    });
  }

  // Waits that follow the queries at once share their pace. Each gets another extension, because
  // they would otherwise expire together for as long as their partitions are idle.
  void start_staggered_wait(const Cursor& cursor) {
    start_wait(cursor, std::min(cursor.remaining_size, max_size_),
               kWaitExtensionMs * (get_index(cursor) + 1) / cursors_.size());
  }

  void start_wait(const Cursor& cursor, std::int64_t max_size,
                  std::uint32_t extension_ms = kWaitExtensionMs) {
    const bool is_at_end = cursor.offset >= cursor.offsets.end_offset;
    waits_.start_wait(cursor.group,
                      {.offset = std::max(cursor.offset, cursor.offsets.end_offset),
                       .max_size = static_cast<std::uint32_t>(max_size),
                       .max_wait_ms = max_wait_ms_ + extension_ms,
                       .wait_token = wait_token_,
                       .isolation = isolation_},
                      cursor.offsets, is_at_end ? std::optional(get_index(cursor)) : std::nullopt,
                      context_.get_coarse_time());
  }

  void submit_fetch(Cursor& cursor, Step step, std::int64_t max_size) {
    const partition::FetchRequest request{
        .offset = cursor.offset,
        .max_size = static_cast<std::uint32_t>(max_size),
        .min_size = step == Step::kQuery && !is_long_poll() ? 0U : 1U,
        .wait_token = wait_token_,
        .isolation = isolation_};
    if (step == Step::kQuery) cursor.query_time = context_.get_coarse_time();
    auto on_reply = [self = shared_from_this(), &cursor, step](vsr::Reply reply) {
      self->handle_reply(cursor, step, std::move(reply));
    };
    // A shared reply can have fewer records than the partition, and reserves no budget.
    if (step == Step::kQuery && is_long_poll() && min_size_ == 1 &&
        !context_.is_output_budget_low()) {
      return context_.shared_tails.submit_query(cursor.group, request, std::move(on_reply));
    }
    context_.router.submit_request(cursor.group, partition::make_request(request),
                                   std::move(on_reply));
  }

  void handle_reply(Cursor& cursor, Step step, vsr::Reply reply) {
    const MonotonicTime now = loop_.get_monotonic_time();
    if (step == Step::kQuery && reply.outcome == vsr::Outcome::kCompleted) {
      history_->record_query(now - cursor.query_time);
    }
    partition::FetchReply body;
    KafkaError error = parse_read_reply(reply, cursor.client_epoch, body);
    std::vector<partition::AbortedRange> aborted_ranges;
    if (body.transactions) aborted_ranges = std::exchange(body.transactions->aborted_ranges, {});
    if (error == kNoError || error == kOffsetOutOfRange)
      history_->record_offsets(cursor.group, body, now);
    if (!call_->is_active()) return;
    cursor.is_query_pending = false;
    query_count_ -= step == Step::kQuery;
    read_count_ -= step == Step::kRead;
    reserved_size_ -= std::exchange(cursor.reserved_size, 0);
    schedule_advance();

    // A client with a stale epoch is about to validate its offset, which can be a position in
    // another log. If records advance it meanwhile, librdkafka sees a truncation and skips others.
    if (cursor.client_epoch >= 0 && cursor.client_epoch < body.leader_epoch.value &&
        (cursor.offset != body.end_offset || !cursor.chunks.empty())) {
      cursor.chunks.clear();
      context_.backend.expect_leader_epoch(cursor.group, body.leader_epoch);
      if (error == kNoError && is_long_poll()) {
        set_offsets(cursor, body);
        return fenced_cursors_.push_back(&cursor);
      }
      error = kFencedLeaderEpoch;
    }
    FetchPartitionResponse& result = *cursor.result;
    if (error == kNoError || error == kOffsetOutOfRange) set_offsets(cursor, body);
    if (error != kNoError && cursor.chunks.empty()) return set_error(cursor.group, error, result);
    // An adopted wait has the deadline and the size limit of an earlier request.
    const auto size = static_cast<std::int64_t>(reply.data.size());
    if (size > 0) history_->record_read(cursor.group.topic, reply.data);
    const bool has_usable_records = size > 0 && size <= std::min(cursor.remaining_size, max_size_);
    if (step != Step::kRead && error == kNoError && !has_usable_records) {
      const bool is_idle = cursor.offset >= body.end_offset;
      if (is_idle && is_long_poll() && !queued_cursors_.empty())
        return start_staggered_wait(cursor);
      if (!is_idle && is_long_poll() && step == Step::kQuery &&
          readable_cursors_.size() >= kMinBacklogQueryCount)
        start_staggered_wait(cursor);
      (is_idle ? idle_cursors_ : readable_cursors_).push_back(&cursor);
      return;
    }
    if (error == kNoError && add_records(cursor, std::move(reply.data), aborted_ranges) &&
        cursor.offset >= body.end_offset) {
      idle_cursors_.push_back(&cursor);
    } else {
      should_stop_waiting_ = true;
    }
  }

  // Returns whether it added records and the response can take more from this partition.
  bool add_records(Cursor& cursor, Buffer records,
                   std::span<const partition::AbortedRange> aborted_ranges) {
    const auto size = static_cast<std::int64_t>(records.size());
    // send_response removes what exceeds max_size_.
    if (size == 0 || (record_size_ >= max_size_ && get_index(cursor) >= first_filled_index_) ||
        (!cursor.chunks.empty() && size > cursor.remaining_size)) {
      return false;
    }
    first_filled_index_ = std::min(first_filled_index_, get_index(cursor));
    record_size_ += size;
    cursor.remaining_size -= size;
    Bytes batches = cursor.chunks.emplace_back(std::move(records));
    if (!append_aborted_transactions(batches, aborted_ranges, cursor.result->aborted_transactions))
      return false;
    if (record_size_ >= std::min(min_size_, max_size_) || cursor.remaining_size <= 0) return false;
    while (const auto batch = storage::take_batch(batches)) cursor.offset = batch->get_end_offset();
    return true;
  }

  // The replies of one event-loop iteration share a response.
  void schedule_advance() {
    if (std::exchange(is_advance_scheduled_, true)) return;
    loop_.defer_task([self = shared_from_this()] {
      self->is_advance_scheduled_ = false;
      self->advance_operation();
    });
  }

  void schedule_advance_after(Duration delay) {
    call_->start_timer(delay, [self = shared_from_this()] { self->advance_operation(); });
  }

  // Starts reads in request order, which clients rotate for fairness.
  void start_reads() {
    if (record_size_ + reserved_size_ == 0 && context_.is_output_budget_low()) {
      max_size_ = std::min(max_size_, kReducedFetchSize);
    }
    if (read_count_ == 0) first_read_index_ = SIZE_MAX;
    if (!std::ranges::is_sorted(readable_cursors_, std::greater{}))
      std::ranges::sort(readable_cursors_, std::greater{});
    call_->set_output_reservation(record_size_ + reserved_size_);
    while (!readable_cursors_.empty() && std::max(read_count_, burst_read_count_) < kMaxReadCount) {
      Cursor& cursor = *readable_cursors_.back();
      const bool is_first = get_index(cursor) < std::min(first_filled_index_, first_read_index_);
      const std::int64_t free_size = max_size_ - (is_first ? 0 : record_size_ + reserved_size_);
      // A read for the last few percent would mostly return a batch that does not fit.
      if (free_size <= max_size_ / 16) return;
      std::int64_t size = std::min(cursor.remaining_size, free_size);
      const std::int64_t record_count = cursor.offsets.end_offset - cursor.offset;
      const std::optional<std::int64_t> estimate =
          history_->estimate_read_size(cursor.group.topic, record_count, size);
      const std::int64_t expected_size =
          estimate.value_or(std::clamp(kAssumedBatchSize, size, free_size));
      if (expected_size > free_size && !is_first) return;
      if (context_.statistics.output_size >= context_.options.output_budget) {
        const std::int64_t exempt_size = kMaxUnbudgetedSize - record_size_ - reserved_size_;
        if (!estimate || expected_size > exempt_size) return;
        size = std::min(size, exempt_size);
      }
      first_read_index_ = std::min(first_read_index_, get_index(cursor));
      cursor.reserved_size = expected_size;
      reserved_size_ += cursor.reserved_size;
      call_->set_output_reservation(record_size_ + reserved_size_);
      ++read_count_;
      ++burst_read_count_;
      cursor.has_backlog = expected_size >= size;
      submit_fetch(cursor, Step::kRead, size);
      readable_cursors_.pop_back();
    }
  }

  void schedule_read_burst() {
    call_->start_timer({}, [self = shared_from_this()] {
      self->burst_read_count_ = 0;
      self->advance_operation();
    });
  }

  void wait_for_budget() {
    hit_probe<"kafka.output_budget_exhausted">();
    if (++budget_retry_count_ * kBudgetRetryInterval > kMaxBudgetWait) {
      context_.output_wait_time = context_.get_coarse_time();
    }
    schedule_advance_after(kBudgetRetryInterval);
  }

  // Returns the trailing offsets that a long poll may report for a partition that is late.
  std::optional<partition::FetchReply> find_recent_offsets(const Cursor& cursor) const {
    if (!is_long_poll()) return std::nullopt;
    return history_->find_offsets(cursor.group, cursor.offset,
                                  start_time_ - (kWaitExtensionMs * 1ms));
  }

  // Sends the response once each partition that is late has recent offsets, or is due for an error.
  void abandon_queries() {
    const MonotonicTime now = loop_.get_monotonic_time();
    auto late_cursors = cursors_ | std::views::filter(&Cursor::is_query_pending);
    MonotonicTime deadline = now;
    for (const Cursor& cursor : late_cursors) {
      const MonotonicTime silence_start = history_->record_silence(cursor.group, cursor.query_time);
      if (!find_recent_offsets(cursor))
        deadline = std::max(deadline, silence_start + kMaxOffsetsWait);
    }
    if (deadline > now) return schedule_advance_after(deadline - now);
    for (Cursor& cursor : late_cursors) {
      if (const auto offsets = find_recent_offsets(cursor)) {
        set_offsets(cursor, *offsets);
      } else {
        set_error(cursor.group, kNotLeaderOrFollower, *cursor.result);
      }
    }
    send_response();
  }

  // librdkafka backs off for 500 ms unless the error's hint or its next Metadata response has the
  // new epoch, so the error waits until this node knows that. Meanwhile other records are sent.
  void report_fenced_cursors(bool is_wait_over) {
    const MonotonicTime now = loop_.get_monotonic_time();
    std::erase_if(fenced_cursors_, [&](Cursor* cursor) {
      const GroupId group = cursor->group;
      const LeaderEpoch epoch = cursor->offsets.leader_epoch;
      const bool is_due = is_wait_over ||
                          context_.backend.describe_partition(group).leader_epoch >= epoch ||
                          now >= history_->record_fence(group, epoch, now) + kMaxLeaderWait;
      if (is_due) set_error(group, kFencedLeaderEpoch, *cursor->result);
      return is_due;
    });
  }

  void advance_operation() {
    if (!call_->is_active()) return;
    if (!queued_cursors_.empty()) return schedule_queued_queries();
    const MonotonicTime now = loop_.get_monotonic_time();
    const Duration age = now - start_time_;
    const Duration query_delay = pacer_.get_burst_time() + query_timeout_ - now;
    const Duration max_wait = std::chrono::milliseconds(max_wait_ms_);
    report_fenced_cursors(age >= max_wait);
    // Request order decides which partitions are read, so reads wait for all offsets.
    if (!readable_cursors_.empty() && query_count_ > 0 && query_delay > 0s)
      return schedule_advance_after(query_delay);
    start_reads();
    if (!readable_cursors_.empty() && burst_read_count_ == kMaxReadCount)
      return schedule_read_burst();
    if (read_count_ > 0) return;
    if (!readable_cursors_.empty() && record_size_ == 0) return wait_for_budget();
    const bool has_result = should_stop_waiting_ || record_size_ > 0;
    const bool is_due = is_response_due();
    if (is_due && query_count_ == 0) return send_response();
    // A response with nothing but errors could only make the client ask again.
    if (is_due && (has_result || query_count_ < cursors_.size()))
      return query_delay > 0s ? schedule_advance_after(query_delay) : abandon_queries();
    for (Cursor* cursor : std::exchange(idle_cursors_, {})) {
      start_wait(*cursor, std::min(cursor->remaining_size, max_size_ - record_size_));
    }
    if (is_due) return;
    schedule_advance_after(
        std::min(max_wait - age, fenced_cursors_.empty() ? max_wait : kLeaderPollInterval));
  }

  // Starts a wait at the offset that the next Fetch will name, if that is the end of the log.
  void start_next_wait(Cursor& cursor) {
    Bytes batches = cursor.result->records;
    const auto size = static_cast<std::int64_t>(batches.size());
    if (!is_long_poll() || size > kMaxTailingSize) return;
    while (const auto batch = storage::take_batch(batches)) cursor.offset = batch->get_end_offset();
    if (cursor.offset != cursor.offsets.end_offset) return;
    start_wait(cursor, std::min(cursor.remaining_size + size, max_size_));
  }

  // The user or its right may have been removed while the request was waiting.
  bool is_still_authorized(TopicId id) const {
    if (!context_.has_access_control()) return true;
    const SaslState& sasl = call_->get_connection().get_session().sasl;
    const TopicInfo* topic = context_.backend.find_topic_by_id(id);
    return topic != nullptr && call_->has_right(Right::kRead, ResourceKind::kTopic, topic->name) &&
           (sasl.stage != SaslStage::kAuthenticated ||
            context_.has_verifier(sasl.user_name, sasl.verifier_checksum));
  }

  void send_response() {
    for (Cursor* cursor : idle_cursors_) {
      if (cursor->chunks.empty()) start_next_wait(*cursor);
    }
    std::int64_t response_size = 0;
    for (Cursor& cursor : cursors_) {
      // The next request gets the error.
      if (!cursor.chunks.empty() && !is_still_authorized(cursor.group.topic)) cursor.chunks.clear();
      if (cursor.chunks.empty()) continue;
      const Buffer batches = concatenate_buffers(cursor.chunks);
      cursor.chunks.clear();
      // The first batch of a response may exceed max_size_.
      const std::size_t min_size = response_size == 0 ? storage::BatchView(batches).get_size() : 0;
      const std::size_t size = storage::measure_fitting_batches(
          batches, std::max<std::int64_t>(max_size_ - response_size, min_size));
      if (size == 0) continue;
      response_size += static_cast<std::int64_t>(size);
      cursor.result->records = batches.slice(0, size);
      call_->get_connection().record_traffic(cursor.group, {.fetched_bytes = size});
      start_next_wait(cursor);
      if (call_->frame.version <= kLastKafkajsVersion &&
          !call_->get_connection().get_hints().has_software_name())
        remove_aborted_batches(*cursor.result);
    }
    context_.statistics.fetched_byte_count += response_size;
    if (is_long_poll() && response_size > 0 && response_size <= kMaxUnbudgetedSize &&
        readable_cursors_.empty() && std::ranges::none_of(cursors_, &Cursor::has_backlog)) {
      call_->get_connection().pace_next_read();
    }
    if (session_) session_->reduce_response(response_);
    // Unanswered queries keep this object alive, so it must not keep the records.
    call_->send_response<FetchRequest>(std::exchange(response_, {}));
  }

  const CallPointer call_;
  ServerContext& context_;
  io::EventLoop& loop_ = context_.loop;
  // Valid only while call_ is active.
  FetchWaits& waits_;
  const std::shared_ptr<FetchHistory> history_ = waits_.get_history();
  const std::shared_ptr<FetchSession> session_ = waits_.get_session();
  // How long records are held back for partitions that have not reported their offsets.
  const Duration query_timeout_ = history_->take_query_timeout();
  const std::uint64_t wait_token_;
  const MonotonicTime start_time_ = loop_.get_monotonic_time();
  const std::uint32_t max_wait_ms_;
  const partition::Isolation isolation_;
  const std::int64_t min_size_;
  std::int64_t max_size_;

  FetchResponse response_;
  std::vector<Cursor> cursors_;
  // Cursors whose queries wait for a later burst, in request order. query_count_ includes them.
  RingQueue<Cursor*> queued_cursors_;
  QueryPacer pacer_ = QueryPacer::create_for_changes();
  // Cursors with no request in progress, which have unread records or are at the end of the log.
  std::vector<Cursor*> readable_cursors_;
  std::vector<Cursor*> idle_cursors_;
  // Cursors with a stale epoch that have not got their error yet. They get no records.
  std::vector<Cursor*> fenced_cursors_;
  // The lowest index of a cursor that has records, and of one in the current round of reads.
  std::size_t first_filled_index_ = SIZE_MAX;
  std::size_t first_read_index_ = SIZE_MAX;
  std::size_t query_count_ = 0;
  std::size_t read_count_ = 0;
  std::size_t burst_read_count_ = 0;
  // Of the partitions that claim_backlog_query has accepted.
  std::size_t backlog_query_count_ = 0;
  std::int64_t backlog_size_ = 0;
  std::int64_t budget_retry_count_ = 0;
  std::int64_t record_size_ = 0;
  std::int64_t reserved_size_ = 0;
  bool should_stop_waiting_ = false;
  bool is_advance_scheduled_ = false;
};

bool needs_current_metadata(const Call& call, const FetchRequest& request) {
  const Backend& backend = call.context.backend;
  return std::ranges::any_of(request.topics, [&](const FetchTopic& query) {
    if (call.frame.version < 13) return lacks_partition(backend, query);
    const TopicInfo* topic = call.context.find_topic(query.topic_id);
    return topic == nullptr || lacks_partition(*topic, query);
  });
}

void start_operation(const CallPointer& call, const FetchRequest& request) {
  call->is_repeatable = true;
  if (!needs_current_metadata(*call, request))
    return std::make_shared<FetchOperation>(call, request)->start_queries();
  wait_for_current_metadata(call, kMetadataSyncTimeout, [call, request] {
    std::make_shared<FetchOperation>(call, request)->start_queries();
  });
}

}  // namespace

void handle_request(const CallPointer& call, const FetchRequest& request) {
  std::shared_ptr<FetchSession>& session = call->get_connection().get_fetch_waits().get_session();
  const ApiVersion version = call->frame.version;
  if (request.session_epoch <= 0) {
    session.reset();
    if (FetchSession::should_open(request)) {
      const auto id =
          static_cast<std::int32_t>(call->context.loop.generate_random() % INT32_MAX) + 1;
      session = std::make_shared<FetchSession>(id, version, request);
    }
    start_operation(call, request);
  } else if (session && session->is_next_request(request, version)) {
    start_operation(call, session->expand_request(request));
  } else {
    session.reset();
    call->send_response<FetchRequest>({.error = kFetchSessionIdNotFound});
  }
}

}  // namespace vrlog::kafka
