#include "kafka/connection/client_throttle.h"

#include "base/user_names.h"

namespace vrlog::kafka {
namespace {

// Exceeds the length of every name in a quota.
constexpr std::size_t kMaxClientIdSize = 256;
// The thread time that a request takes outside its dispatch, mostly in two system calls.
constexpr Duration kRequestOverhead = 10us;
// A change of the quotas ends a throttle time within this interval.
constexpr Duration kCheckInterval = 1s;

}  // namespace

void ClientThrottle::start_request(const std::string& user_name, std::string_view client_id) {
  dispatch_time_ = context_.loop.get_monotonic_time();
  client_id = client_id.substr(0, kMaxClientIdSize);
  if (quotas_ != context_.backend.get_quotas() || client_id != client_id_) {
    quotas_ = context_.backend.get_quotas();
    client_id_ = client_id;
    select_buckets(user_name.empty() ? kAnonymousUser : user_name);
  }
  record_usage(QuotaKind::kRequestRate, 1);
  record_usage(QuotaKind::kRequestPercentage,
               100 * ((kRequestOverhead + dispatch_duration_) / 1.0s));
}

void ClientThrottle::finish_dispatch() {
  dispatch_duration_ = context_.loop.get_monotonic_time() - dispatch_time_;
}

void ClientThrottle::select_buckets(const std::string& user_name) {
  using enum QuotaScope;
  buckets_ = {};
  if (!quotas_) return;
  // Kafka's order of precedence.
  for (const QuotaScope user : {kNamed, kDefault, kShared}) {
    for (const QuotaScope client : {kNamed, kDefault, kShared}) {
      const auto quota = quotas_->find(
          {{user, user == kNamed ? user_name : ""}, {client, client == kNamed ? client_id_ : ""}});
      if (quota == quotas_->end()) continue;
      const QuotaEntity owner{{user, user == kShared ? "" : user_name},
                              {client, client == kShared ? "" : client_id_}};
      for (const auto& [kind, limit] : quota->second) {
        auto& bucket = buckets_.at(static_cast<std::size_t>(kind));
        if (!bucket)
          bucket = context_.options.quota_ledger->get_bucket(owner, kind, limit, dispatch_time_);
      }
    }
  }
}

void ClientThrottle::record_usage(QuotaKind kind, double amount) {
  const auto& bucket = buckets_.at(static_cast<std::size_t>(kind));
  if (!bucket) return;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  const MonotonicTime end_time = bucket->consume_tokens(amount, now);
  if (end_time <= end_time_.value_or(now)) return;
  if (!std::exchange(end_time_, end_time)) ++context_.statistics.throttled_request_count;
  timer_->start_timer(std::clamp(end_time - now, Duration{}, kCheckInterval));
}

void ClientThrottle::check_throttle_end() {
  const Duration remaining = *end_time_ - context_.loop.get_monotonic_time();
  if (remaining > Duration{} && quotas_ == context_.backend.get_quotas())
    return timer_->start_timer(std::min(remaining, kCheckInterval));
  end_time_.reset();
  on_resumed_();
}

std::int32_t ClientThrottle::get_throttle_time_ms() const {
  if (!end_time_) return 0;
  const Duration remaining = std::max(*end_time_ - context_.loop.get_monotonic_time(), Duration{});
  return static_cast<std::int32_t>(std::chrono::ceil<std::chrono::milliseconds>(remaining).count());
}

std::int32_t ClientThrottle::limit_fetch_size(std::int32_t max_size) const {
  const auto& bucket = buckets_[static_cast<std::size_t>(QuotaKind::kConsumerByteRate)];
  return bucket ? static_cast<std::int32_t>(std::min<double>(max_size, bucket->get_rate()))
                : max_size;
}

}  // namespace vrlog::kafka
