#pragma once

#include "base/lifetime.h"
#include "kafka/connection/client_hints.h"
#include "kafka/connection/client_throttle.h"
#include "kafka/connection/input_delays.h"
#include "kafka/connection/response_pipeline.h"
#include "kafka/connection/unsequenced_appends.h"

namespace vrlog::kafka {

class Call;
class FetchSession;
class FetchWaits;

constexpr Duration kTimeoutCheckInterval = 250ms;

// A Connection's requests to its Server. None of them calls back before it returns.
class ConnectionOwner {
 public:
  virtual ~ConnectionOwner() = default;

  // Asks for one call of check_timeouts, after kTimeoutCheckInterval.
  virtual void schedule_timeout_check(std::uint64_t connection_id) = 0;
  // Asks for one call of retry_input, in a few milliseconds.
  virtual void schedule_input_retry(std::uint64_t connection_id) = 0;
  // The connection has nothing in progress, and is closed or ready for finish_removal.
  virtual void schedule_removal(std::uint64_t connection_id) = 0;
};

// What a Connection starts from, and what it takes to another event loop.
struct ConnectionState final : DetachedConnection {
  ConnectionState(std::unique_ptr<io::Socket> client_socket, Session client_session,
                  MonotonicTime client_accept_time)
      : socket(std::move(client_socket)),
        session(std::move(client_session)),
        accept_time(client_accept_time) {}

  std::unique_ptr<io::Socket> socket;
  Session session;
  MonotonicTime accept_time;
  std::optional<MonotonicTime> metadata_time;
  InputDelays input_delays{accept_time};
  std::optional<ClientHints> hints;
  std::shared_ptr<FetchSession> fetch_session;
};

// One client connection. It dispatches requests in order. Produce requests overlap; any other
// request is a Call, and nothing behind it is dispatched until it is answered.
class Connection final : public io::StreamHandler {
 public:
  Connection(std::uint64_t id, ServerContext& context, ConnectionOwner& owner,
             ConnectionState state);
  ~Connection() override;

  // These do nothing once the connection is closed. Call update_state afterwards.
  void write_bytes(Bytes bytes);
  void write_buffer(const Buffer& buffer);

  io::Address get_remote_address() const { return stream_->get_remote_address(); }
  bool has_peer_closed() const { return !stream_ || stream_->has_peer_closed(); }
  std::size_t measure_undelivered_size() const { return stream_->measure_undelivered_size(); }
  // Follows a small Fetch response that has left no backlog.
  void pace_next_read();
  // Whether that has happened recently.
  bool is_tailing() const { return context_.get_coarse_time() < tailing_deadline_; }
  Session& get_session() { return session_; }
  // Returns a version that the coordinator partition had assigned before the current request began
  // to arrive, or the lowest version.
  CoordinatorVersion get_arrival_version(std::uint32_t partition) {
    return arrival_versions_[partition];
  }
  // Raises that version to the partition's FencingToken, unless the next request has arrived.
  void advance_arrival_version(std::uint32_t partition);
  FetchWaits& get_fetch_waits();
  ClientHints& get_hints() { return hints_; }
  // Null until the cluster has a quota.
  ClientThrottle* get_throttle() { return throttle_.get(); }
  bool is_authenticated() const;
  MonotonicTime get_accept_time() const { return accept_time_; }
  // Describes the request that is being dispatched.
  vsr::Arrival make_arrival() {
    return input_delays_.make_arrival(accept_time_, context_.get_coarse_time());
  }
  // That of the latest request.
  const ClientIdentity& get_identity() const { return *identity_; }
  UnsequencedAppends& get_unsequenced_appends() { return unsequenced_appends_; }
  // Records a Metadata response, and returns the time of the previous one.
  std::optional<MonotonicTime> exchange_metadata_time(MonotonicTime now) {
    return std::exchange(metadata_time_, now);
  }
  // Attributes traffic to the user and the client ID of the latest request.
  void record_traffic(GroupId partition, const Traffic& traffic) {
    context_.traffic.record_traffic(partition, identity_, traffic);
  }

  // Sends the response to the current Call.
  void finish_call(const Buffer& header, const std::vector<Buffer>& body);
  // Stores no more batches, and closes once the requests that have arrived are answered.
  void close_after_responses(std::string_view reason);
  // Sends nothing more, not even the responses of earlier requests.
  void abort_connection(std::string_view reason) {
    close_after_responses(reason);
    is_output_discarded_ = true;
  }
  // Makes the next such close wait briefly, unless a second one follows.
  // Requests are answered meanwhile, and their batches are refused. kafka-python discards the
  // responses that it reads together with the end of the stream, and then repeats stored batches.
  void enable_close_delay() { is_close_delayed_ = is_close_delayed_ || !is_closing_; }
  bool is_closing() const { return is_closing_; }
  // Whether the connection is open, and every request that has begun to arrive is answered.
  bool is_between_requests() const {
    return stream_ && can_dispatch() && !pipeline_.has_pending_appends() &&
           incomplete_frame_size_ == 0 && !has_unread_output();
  }
  // Pauses or resumes input, and ends the connection if it is due. It follows every change.
  void update_state();

  void check_timeouts();
  void retry_input();

  // Dispatches no more requests, and asks for removal once none is in progress.
  void start_export();
  // Asks for removal once nothing is in progress, unless on_detached has expired by then.
  void start_detaching(std::weak_ptr<Server::DetachCallback> on_detached);
  // Passes an open connection to on_exported or to the callback of start_detaching. Returns false
  // if that has expired, and the connection continues here.
  bool finish_removal(Server::ExportCallback& on_exported);

  std::size_t handle_input(Bytes input) override;
  std::size_t get_read_limit() const override;
  bool is_input_urgent() const override { return pipeline_.is_producer_window_full(); }
  void handle_output_drained() override;
  void handle_close(const Error& reason) override;

 private:
  bool can_dispatch() const;
  bool can_detach();
  // Returns the number of bytes that it dispatched.
  std::size_t dispatch_frames(Bytes input);
  // Returns false if the request gets no response, so that no later one can be answered.
  bool dispatch_frame(Buffer bytes);
  Result<> start_request(Buffer bytes);
  void apply_quotas(std::string_view client_id);
  void resume_after_throttle();
  void drop_abandoned_input();
  // Makes the input wait while the node expects newer users and grants.
  void check_access_metadata();
  void schedule_input_retry();
  bool has_input_budget();
  void set_buffered_input_size(std::size_t size);
  void release_input_reservation();
  void measure_output();
  bool has_unread_output() const { return queued_output_size_ != 0 || is_awaiting_room_; }
  // Whether output is queued, and the client has received nothing since the previous call.
  bool detect_output_stall();
  void schedule_timeout_check();
  // Returns the reason to close the connection, or an empty string.
  std::string_view find_expired_timeout(bool is_output_stalled) const;
  // Starts the delay of enable_close_delay at the first call. Returns whether it is over.
  bool poll_close_delay();
  void close_stream();

  const std::uint64_t id_;
  ServerContext& context_;
  ConnectionOwner& owner_;
  Session session_;
  ResponsePipeline pipeline_{context_, session_, *this};
  UnsequencedAppends unsequenced_appends_{context_, session_, *this};
  std::unique_ptr<io::Stream> stream_;
  std::shared_ptr<Call> call_;
  // Null until the first Fetch.
  std::unique_ptr<FetchWaits> fetch_waits_;
  std::unique_ptr<ClientThrottle> throttle_;
  // Null until the delay of the close starts.
  std::unique_ptr<io::Timer> close_timer_;
  ClientIdentityPointer identity_;
  std::map<std::uint32_t, CoordinatorVersion> arrival_versions_;
  std::weak_ptr<Server::DetachCallback> on_detached_;

  // This connection's parts of the shard's gauges.
  std::size_t buffered_input_size_ = 0;
  std::size_t reserved_input_size_ = 0;
  std::size_t queued_output_size_ = 0;
  // As of the latest timeout check, or 0 if the output queue has been empty since then.
  std::size_t undelivered_size_ = 0;
  // The declared size of the request that is partly received, or 0.
  std::size_t incomplete_frame_size_ = 0;
  // How much of that request had arrived at progress_time_.
  std::size_t progress_size_ = 0;

  MonotonicTime accept_time_;
  MonotonicTime incomplete_since_;
  MonotonicTime progress_time_;
  MonotonicTime output_queued_since_;
  MonotonicTime tailing_deadline_ = MonotonicTime::min();
  std::optional<MonotonicTime> metadata_time_;
  InputDelays input_delays_;
  ClientHints hints_;

  bool has_new_output_ = false;
  // A Call ended while the output budget was low, and the socket has had no room since then.
  bool is_awaiting_room_ = false;
  bool is_awaiting_metadata_ = false;
  // The first Produce request that a quota or old metadata holds has acks other than 0.
  bool holds_awaited_produce_ = false;
  bool is_dispatching_ = false;
  bool is_input_paused_ = false;
  bool is_closing_ = false;
  bool is_output_discarded_ = false;
  bool is_close_delayed_ = false;
  bool is_exporting_ = false;
  bool is_timeout_check_scheduled_ = false;
  bool is_input_retry_scheduled_ = false;
  bool is_output_check_scheduled_ = false;
  bool is_removal_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::kafka
