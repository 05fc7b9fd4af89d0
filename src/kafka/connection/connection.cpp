#include "kafka/connection/connection.h"

#include "base/probe.h"
#include "format/features.h"
#include "kafka/connection/call.h"
#include "kafka/connection/fetch_waits.h"
#include "kafka/handlers/dispatch.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxUnauthenticatedRequestSize = 4096;
// With more unsent output than this, no request is dispatched.
constexpr std::size_t kMaxUnsentOutputSize = 256 * 1024;
// Input and output up to this size are exempt from the shard's budgets.
constexpr std::size_t kSmallBufferSize = 16 * 1024;
// This much more of a request restarts incomplete_request_timeout.
constexpr std::size_t kMinInputProgress = 4096;
// How long a client may hold memory that the shard has run out of.
constexpr Duration kEvictionTimeout = 5s;
// Some consumers read only when the application polls, by default at least every 5 minutes.
constexpr Duration kUnreadOutputTimeout = 10min;
// Below the clients' retry back-off, so that the retry of a refused batch uses a new connection.
constexpr Duration kCloseDelay = 50ms;
// A consumer with fewer responses loads its event loop little.
constexpr Duration kMaxTailingInterval = 50ms;

bool is_bulk_request(Bytes frame) {
  return frame.size() >= BulkScheduler::kMinRequestSize &&
         boost::endian::load_big_s16(&frame[kSizePrefixLength]) == ProduceRequest::kApi.key;
}

// Returns whether the first complete Produce request of input has acks other than 0.
bool has_awaited_produce(Bytes input) {
  while (peek_frame_size(input).value_or(SIZE_MAX) <= input.size()) {
    const Bytes bytes = input.first(*peek_frame_size(input));
    input = input.subspan(bytes.size());
    if (bytes.size() < kSizePrefixLength + sizeof(std::int16_t) ||
        boost::endian::load_big_s16(&bytes[kSizePrefixLength]) != ProduceRequest::kApi.key)
      continue;
    const Result<RequestFrame> frame = parse_request_frame(Buffer::copy_from(bytes));
    ProduceRequest request;
    return frame && decode_request(*frame, request) && request.acks != 0;
  }
  return false;
}

}  // namespace

Connection::Connection(std::uint64_t id, ServerContext& context, ConnectionOwner& owner,
                       ConnectionState state)
    : id_(id),
      context_(context),
      owner_(owner),
      session_(std::move(state.session)),
      stream_(context.loop.get_network().attach_socket(std::move(state.socket), *this)),
      accept_time_(state.accept_time),
      metadata_time_(state.metadata_time),
      input_delays_(state.input_delays),
      hints_(std::move(state.hints).value_or(ClientHints(context, session_, accept_time_))) {
  hints_.set_owners(context, session_);
  // For a socket from another process or event loop, the age counts from its last output.
  const Duration age = stream_->measure_connection_age();
  if (!session_.connect_time_ms)
    session_.connect_time_ms = (accept_time_ - age).time_since_epoch() / 1ms;
  pipeline_.set_contact_time(context.loop.get_monotonic_time() - age);
  if (state.fetch_session) get_fetch_waits().get_session() = std::move(state.fetch_session);
  if (!is_authenticated()) schedule_timeout_check();
  for (const auto& [partition, token] : session_.fencing_tokens)
    arrival_versions_[partition] = token.latest_version;
  if (session_.unanswered_request.empty()) return;
  dispatch_frame(std::exchange(session_.unanswered_request, {}));
  update_state();
}

Connection::~Connection() {
  if (call_) call_->deactivate_call();
}

FetchWaits& Connection::get_fetch_waits() {
  if (!fetch_waits_) fetch_waits_ = std::make_unique<FetchWaits>(context_.shared_tails);
  return *fetch_waits_;
}

void Connection::pace_next_read() {
  tailing_deadline_ = context_.get_coarse_time() + kMaxTailingInterval;
  stream_->pace_next_read();
}

void Connection::advance_arrival_version(std::uint32_t partition) {
  const CoordinatorVersion latest = session_.fencing_tokens.at(partition).latest_version;
  CoordinatorVersion& version = arrival_versions_[partition];
  if (version != latest && buffered_input_size_ == 0 && !stream_->has_unread_input())
    version = latest;
}

bool Connection::is_authenticated() const {
  return !context_.options.requires_authentication ||
         session_.sasl.stage == SaslStage::kAuthenticated;
}

bool Connection::can_detach() {
  return !on_detached_.expired() && !is_closing_ && !has_unread_output() &&
         incomplete_frame_size_ == 0 && !pipeline_.has_ticket() && !hints_.find_rebootstrap() &&
         !(throttle_ && throttle_->is_throttled());
}

bool Connection::can_dispatch() const {
  if (is_removal_scheduled_ || (!on_detached_.expired() && pipeline_.has_pending_appends()))
    return false;
  return !call_ && !pipeline_.is_holding_request() && !is_exporting_ && !is_awaiting_room_ &&
         !is_awaiting_metadata_ && !pipeline_.is_waiting_for_admission() &&
         !(throttle_ && throttle_->is_throttled()) &&
         stream_->get_queued_output_size() + pipeline_.get_unsent_size() <= kMaxUnsentOutputSize;
}

std::size_t Connection::handle_input(Bytes input) {
  const bool was_incomplete = std::exchange(incomplete_frame_size_, 0) != 0;
  input_delays_.record_input(context_.get_coarse_time());
  is_dispatching_ = true;
  const std::size_t consumed_size =
      is_closing_ && !is_close_delayed_ ? input.size() : dispatch_frames(input);
  is_dispatching_ = false;

  holds_awaited_produce_ = (is_awaiting_metadata_ || (throttle_ && throttle_->is_throttled())) &&
                           has_awaited_produce(input.subspan(consumed_size));
  set_buffered_input_size(input.size() - consumed_size);
  if (consumed_size > 0) release_input_reservation();
  if (incomplete_frame_size_ != 0 && (consumed_size > 0 || !was_incomplete)) {
    incomplete_since_ = context_.loop.get_monotonic_time();
    progress_size_ = buffered_input_size_;
    schedule_timeout_check();
  } else if (buffered_input_size_ >= progress_size_ + kMinInputProgress) {
    progress_size_ = buffered_input_size_;
    progress_time_ = context_.get_coarse_time();
  }
  update_state();
  return consumed_size;
}

std::size_t Connection::dispatch_frames(Bytes input) {
  check_access_metadata();
  std::size_t position = 0;
  while (position < input.size() && can_dispatch()) {
    const Bytes remainder = input.subspan(position);
    const std::size_t frame_size = peek_frame_size(remainder).value_or(kSizePrefixLength);
    const std::size_t max_size =
        is_authenticated() ? context_.options.max_request_size : kMaxUnauthenticatedRequestSize;
    if (frame_size > kSizePrefixLength + max_size) {
      close_after_responses(fmt::format("request size={} exceeds the limit={}",
                                        frame_size - kSizePrefixLength, max_size));
      return input.size();
    }
    if (frame_size > remainder.size()) {
      incomplete_frame_size_ = frame_size;
      break;
    }
    if (JavaRebootstrap* rebootstrap = hints_.find_rebootstrap();
        rebootstrap != nullptr && rebootstrap->should_hold_request(remainder, frame_size)) {
      schedule_timeout_check();
      break;
    }
    if (is_bulk_request(remainder.first(frame_size)) && !pipeline_.admit_bulk_request(frame_size))
      break;
    Buffer frame = context_.frame_allocator.copy_frame(remainder.first(frame_size));
    if (!dispatch_frame(std::move(frame))) return input.size();
    position += frame_size;
  }
  return position;
}

bool Connection::dispatch_frame(Buffer bytes) {
  ++context_.statistics.request_count;
  const Result<> result = start_request(std::move(bytes));
  if (throttle_) throttle_->finish_dispatch();
  if (!result) close_after_responses(result.error().message);
  return result.has_value();
}

Result<> Connection::start_request(Buffer bytes) {
  // Connections survive upgrades, so nothing else would end the use of a leaked password.
  if (const SaslState& sasl = session_.sasl;
      sasl.stage == SaslStage::kAuthenticated &&
      !context_.has_verifier(sasl.user_name, sasl.verifier_checksum)) {
    return make_error(ErrorCode::kPermissionDenied, "user={} was deleted or has a new password",
                      sasl.user_name);
  }
  RequestFrame frame = session_.sasl.expects_bare_token
                           ? RequestFrame{{}, std::move(bytes)}
                           : TRY(parse_request_frame(std::move(bytes)));
  if (!session_.sasl.expects_bare_token) hints_.record_request(frame.correlation_id);
  update_identity(identity_, session_.sasl.user_name, frame.client_id);
  if (throttle_ || context_.backend.get_quotas()) [[unlikely]]
    apply_quotas(frame.client_id);
  if (frame.api_key == ProduceRequest::kApi.key && is_authenticated() &&
      !session_.sasl.expects_bare_token) {
    TRY(check_version(ProduceRequest::kApi, frame));
    TRY(pipeline_.dispatch_produce(frame));
    if (pipeline_.is_validating()) schedule_timeout_check();
    return {};
  }
  hints_.record_call(frame);
  const auto call = std::make_shared<Call>(context_, *this, std::move(frame));
  call_ = call;
  Result<> result = dispatch_call(call);
  if (!result) call_.reset();
  return result;
}

void Connection::apply_quotas(std::string_view client_id) {
  if (!is_authenticated()) return;
  if (!throttle_)
    throttle_ = std::make_unique<ClientThrottle>(context_, [this] { resume_after_throttle(); });
  throttle_->start_request(session_.sasl.user_name, client_id);
}

// A client that has timed out sends its unanswered requests again on another connection.
void Connection::drop_abandoned_input() {
  if (stream_ && (pipeline_.expects_responses() || holds_awaited_produce_) &&
      stream_->has_peer_closed())
    close_stream();
}

void Connection::resume_after_throttle() {
  drop_abandoned_input();
  update_state();
}

void Connection::write_bytes(Bytes bytes) {
  input_delays_.record_produce_response(context_.get_coarse_time());
  has_new_output_ = true;
  if (stream_ && !is_output_discarded_) stream_->write_bytes(bytes);
}

void Connection::write_buffer(const Buffer& buffer) {
  has_new_output_ = true;
  if (stream_ && !is_output_discarded_) stream_->write_buffer(buffer);
}

void Connection::finish_call(const Buffer& header, const std::vector<Buffer>& body) {
  pipeline_.write_chunk(header);
  for (const Buffer& chunk : body) pipeline_.write_chunk(chunk);
  call_.reset();
  if (hints_.get_close_time()) schedule_timeout_check();
  if (context_.is_output_budget_low() && !stream_->poll_writable()) {
    if (!has_unread_output()) output_queued_since_ = context_.loop.get_monotonic_time();
    is_awaiting_room_ = true;
    schedule_timeout_check();
  }
  update_state();
}

void Connection::close_after_responses(std::string_view reason) {
  is_close_delayed_ = is_close_delayed_ && !is_closing_;
  if (std::exchange(is_closing_, true) || !stream_) return;
  ++context_.statistics.aborted_connection_count;
  context_.log_refusal(stream_->get_remote_address(), reason);
}

bool Connection::poll_close_delay() {
  if (is_close_delayed_ && !close_timer_) {
    close_timer_ = context_.loop.create_timer([this] {
      is_close_delayed_ = false;
      update_state();
    });
    close_timer_->start_timer(kCloseDelay);
  }
  return !is_close_delayed_;
}

void Connection::update_state() {
  if (is_dispatching_ || is_removal_scheduled_) return;
  const bool is_idle =
      !call_ && !pipeline_.is_holding_request() && !pipeline_.has_pending_appends();
  measure_output();
  if (is_closing_ && is_idle && (is_exporting_ || (queued_output_size_ == 0 && poll_close_delay())))
    close_stream();
  if (!stream_ || (is_idle && (is_exporting_ || can_detach()))) {
    is_removal_scheduled_ = is_idle;
    if (is_idle) owner_.schedule_removal(id_);
    return;
  }
  const bool should_pause = !can_dispatch() || pipeline_.is_full() || !has_input_budget();
  if (should_pause) {
    input_delays_.start_backlog(context_.get_coarse_time());
  } else if (buffered_input_size_ == 0) {
    input_delays_.end_backlog_if_drained(*stream_, context_.get_coarse_time());
  }
  if (should_pause == is_input_paused_) return;
  is_input_paused_ = should_pause;
  stream_->set_input_paused(should_pause);
  // The client is not at fault for the time that input was paused.
  incomplete_since_ = context_.loop.get_monotonic_time();
}

void Connection::check_access_metadata() {
  is_awaiting_metadata_ = context_.has_access_control() &&
                          context_.backend.get_metadata_state() == MetadataState::kLoading;
  if (is_awaiting_metadata_) schedule_input_retry();
}

void Connection::schedule_input_retry() {
  if (!std::exchange(is_input_retry_scheduled_, true)) owner_.schedule_input_retry(id_);
}

bool Connection::has_input_budget() {
  const ServerOptions& options = context_.options;
  bool has_budget = context_.statistics.pending_append_size <= options.input_budget ||
                    (!pipeline_.has_pending_appends() && buffered_input_size_ <= kSmallBufferSize);
  if (has_budget && buffered_input_size_ > kSmallBufferSize && reserved_input_size_ == 0 &&
      context_.statistics.incomplete_input_size > options.input_budget &&
      incomplete_frame_size_ != 0) {
    // Incomplete requests release their memory only by completing, so a few may exceed the budget.
    has_budget = context_.reserved_input_size < options.max_request_size;
    if (has_budget) context_.reserved_input_size += reserved_input_size_ = incomplete_frame_size_;
  }
  if (!has_budget) {
    hit_probe<"kafka.input_budget_exhausted">();
    schedule_input_retry();
  }
  return has_budget;
}

std::size_t Connection::get_read_limit() const {
  const ServerStatistics& statistics = context_.statistics;
  const bool is_exhausted =
      std::max(statistics.incomplete_input_size, statistics.pending_append_size) >
      context_.options.input_budget;
  return !is_authenticated() || (is_exhausted && reserved_input_size_ == 0) ? kSmallBufferSize
                                                                            : SIZE_MAX;
}

void Connection::retry_input() {
  is_input_retry_scheduled_ = false;
  if (is_awaiting_metadata_) {
    check_access_metadata();
    if (!is_awaiting_metadata_) drop_abandoned_input();
  }
  update_state();
}

void Connection::set_buffered_input_size(std::size_t size) {
  context_.statistics.incomplete_input_size += size - std::exchange(buffered_input_size_, size);
}

void Connection::release_input_reservation() {
  context_.reserved_input_size -= std::exchange(reserved_input_size_, 0);
}

void Connection::measure_output() {
  std::size_t size = stream_ ? stream_->get_queued_output_size() : 0;
  if (size <= kSmallBufferSize && !is_closing_ && pipeline_.get_unsent_size() <= kSmallBufferSize) {
    size = 0;
  }
  const std::size_t previous_size = std::exchange(queued_output_size_, size);
  context_.statistics.output_size += size - previous_size;
  if (size == 0) undelivered_size_ = 0;
  const bool has_new_output = std::exchange(has_new_output_, false);
  if (size == 0 || (previous_size != 0 && !has_new_output)) return;
  if (previous_size == 0) output_queued_since_ = context_.loop.get_monotonic_time();
  schedule_timeout_check();
  // The stream reports nothing if the socket accepts all output at the end of this iteration.
  if (std::exchange(is_output_check_scheduled_, true)) return;
  context_.loop.defer_task(lifetime_.guard_callback([this] {
    is_output_check_scheduled_ = false;
    context_.loop.post_task(lifetime_.guard_callback([this] {
      // A busy loop can postpone the send. The poll asks for handle_output_drained after it.
      if (stream_ && stream_->get_queued_output_size() > 0) stream_->poll_writable();
      update_state();
    }));
  }));
}

void Connection::handle_output_drained() {
  is_awaiting_room_ = is_awaiting_room_ && !stream_->poll_writable();
  update_state();
}

bool Connection::detect_output_stall() {
  if (queued_output_size_ == 0) return false;
  const std::size_t size = stream_->measure_undelivered_size();
  return std::exchange(undelivered_size_, size) == size;
}

void Connection::schedule_timeout_check() {
  if (!std::exchange(is_timeout_check_scheduled_, true)) owner_.schedule_timeout_check(id_);
}

std::string_view Connection::find_expired_timeout(bool is_output_stalled) const {
  const ServerOptions& options = context_.options;
  const ServerStatistics& statistics = context_.statistics;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  if (!is_authenticated() &&
      now - accept_time_ - stream_->get_handshake_delay() >= options.authentication_timeout) {
    return "the client did not authenticate in time";
  }
  const bool is_input_full = statistics.incomplete_input_size > options.input_budget;
  const Duration input_timeout =
      is_input_full ? kEvictionTimeout : options.incomplete_request_timeout;
  // Progress does not entitle a slow client to memory for which others wait.
  const MonotonicTime input_start =
      is_input_full ? incomplete_since_ : std::max(incomplete_since_, progress_time_);
  if (incomplete_frame_size_ != 0 && !is_input_paused_ && now - input_start >= input_timeout) {
    return "the client did not complete its request in time";
  }
  if (pipeline_.is_validating() && now - incomplete_since_ >= input_timeout) {
    return "the batches of one request took too long to decompress";
  }
  if (is_output_stalled && context_.output_wait_time >= now - kTimeoutCheckInterval) {
    return "the client stopped reading its responses while another waited for output_buffer_size";
  }
  const bool is_evictable =
      queued_output_size_ != 0 && (is_closing_ || context_.is_output_budget_low());
  const Duration output_timeout = is_evictable ? kEvictionTimeout : kUnreadOutputTimeout;
  if (has_unread_output() && now - output_queued_since_ >= output_timeout) {
    return "the client did not read its responses in time";
  }
  return {};
}

void Connection::check_timeouts() {
  is_timeout_check_scheduled_ = false;
  if (const std::optional<MonotonicTime> close_time = hints_.get_close_time()) {
    is_closing_ |=
        !call_ && is_authenticated() && *close_time <= context_.loop.get_monotonic_time();
    if (!is_closing_) schedule_timeout_check();
  }
  if (JavaRebootstrap* rebootstrap = hints_.find_rebootstrap(); rebootstrap != nullptr && stream_) {
    // When update_state resumes the input, the stream passes the held request again.
    if (rebootstrap->expire_held_request()) stream_->set_input_paused(is_input_paused_ = true);
    if (rebootstrap->is_holding_request()) schedule_timeout_check();
  }
  update_state();
  if (!stream_ || is_removal_scheduled_) return;
  if (const std::string_view reason = find_expired_timeout(detect_output_stall());
      !reason.empty()) {
    close_after_responses(reason);
    handle_close({});
  } else if (!is_authenticated() || incomplete_frame_size_ != 0 || has_unread_output() ||
             pipeline_.is_validating()) {
    schedule_timeout_check();
  }
}

void Connection::handle_close(const Error& reason) {
  if (reason.code == ErrorCode::kPermissionDenied) {
    ++context_.statistics.failed_handshake_count;
    context_.log_refusal(stream_->get_remote_address(), reason.message);
  }
  close_stream();
  update_state();
}

void Connection::close_stream() {
  stream_.reset();
  if (call_) std::exchange(call_, nullptr)->deactivate_call();
  if (pipeline_.is_validating()) pipeline_.cancel_validation();
  pipeline_.cancel_probe();
  set_buffered_input_size(0);
  release_input_reservation();
  measure_output();
}

void Connection::start_export() {
  is_exporting_ = true;
  drop_abandoned_input();
  if (call_) call_->export_start_time = context_.loop.get_monotonic_time();
  if (pipeline_.can_export_request()) session_.unanswered_request = pipeline_.cancel_validation();
  if (call_ && call_->is_repeatable) {
    hit_probe<"kafka.waiting_request_exported">();
    session_.unanswered_request = call_->frame.bytes;
    std::exchange(call_, nullptr)->deactivate_call();
  }
  update_state();
}

void Connection::start_detaching(std::weak_ptr<Server::DetachCallback> on_detached) {
  // Before the first request, a worker thread may be running the TLS handshake.
  if (!identity_ || !is_authenticated()) return;
  on_detached_ = std::move(on_detached);
  update_state();
}

bool Connection::finish_removal(Server::ExportCallback& on_exported) {
  if (!stream_) return true;
  if (!is_exporting_ && on_detached_.expired()) {
    is_removal_scheduled_ = false;
    // Resuming repeats the input that has arrived since the removal was scheduled.
    stream_->set_input_paused(is_input_paused_ = true);
    update_state();
    return false;
  }
  std::unique_ptr<io::Socket> socket = stream_->detach_socket();
  close_stream();
  if (is_exporting_) {
    if (hints_.should_renegotiate()) return true;
    const FormatVersion version = context_.backend.get_format_version();
    if (!has_feature(version, Feature::kClientSoftware))
      session_.software = ClientSoftware::kUnknown;
    if (version < vsr::Origin::kFirstVersion) {
      session_.connect_time_ms.reset();
      session_.previous_offsets.clear();
    }
    on_exported(std::move(socket), format::encode_frame(session_, version));
    return true;
  }
  hit_probe<"kafka.connection_detached">();
  ++context_.statistics.detached_connection_count;
  auto state =
      std::make_unique<ConnectionState>(std::move(socket), std::move(session_), accept_time_);
  state->metadata_time = metadata_time_;
  state->input_delays = input_delays_;
  state->hints = std::move(hints_);
  if (fetch_waits_) state->fetch_session = fetch_waits_->get_session();
  (*on_detached_.lock())(std::move(state));
  return true;
}

}  // namespace vrlog::kafka
