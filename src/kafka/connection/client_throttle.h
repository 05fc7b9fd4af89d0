#pragma once

#include "kafka/connection/server_context.h"

namespace vrlog::kafka {

// Applies the quotas to one connection, as in KIP-219: a request that exceeds one is answered
// without delay, with a throttle time during which the connection dispatches no other request.
class ClientThrottle {
 public:
  // on_resumed runs at the end of each throttle time.
  ClientThrottle(ServerContext& context, Task on_resumed)
      : context_(context), on_resumed_(std::move(on_resumed)) {}

  // These enclose the dispatch of a request, and charge it to the request quotas.
  void start_request(const std::string& user_name, std::string_view client_id);
  void finish_dispatch();
  void record_usage(QuotaKind kind, double amount);

  bool is_throttled() const { return end_time_.has_value(); }
  std::int32_t get_throttle_time_ms() const;
  // Limits a Fetch response to one second's worth of the quota.
  std::int32_t limit_fetch_size(std::int32_t max_size) const;

 private:
  void select_buckets(const std::string& user_name);
  void check_throttle_end();

  ServerContext& context_;
  Task on_resumed_;
  // What buckets_ were selected for.
  std::shared_ptr<const QuotaTable> quotas_;
  std::string client_id_;
  // By QuotaKind. Null means no limit.
  std::array<std::shared_ptr<QuotaBucket>, kQuotaKeys.size()> buckets_;
  MonotonicTime dispatch_time_;
  // It is charged with the next request, whose response can still report the throttle time.
  Duration dispatch_duration_{};
  std::optional<MonotonicTime> end_time_;
  std::unique_ptr<io::Timer> timer_ = context_.loop.create_timer([this] { check_throttle_end(); });
};

}  // namespace vrlog::kafka
