#include "kafka/quota_ledger.h"

#include <algorithm>

namespace vrlog::kafka {
namespace {

constexpr Duration kBurstDuration = 1s;
constexpr std::chrono::duration<double> kMaxDebt = 1h;
// Beyond this count, a bucket without connections is removed even if it is in debt.
constexpr std::size_t kMaxBucketCount = 100'000;

}  // namespace

MonotonicTime QuotaBucket::consume_tokens(double amount, MonotonicTime now) {
  MonotonicTime previous = full_time_.load();
  MonotonicTime next;
  do {
    const auto debt = std::max(previous, now) - now + std::chrono::duration<double>(amount / rate_);
    next = now + std::chrono::round<Duration>(std::min<decltype(kMaxDebt)>(debt, kMaxDebt));
  } while (!full_time_.compare_exchange_weak(previous, next));
  return next - kBurstDuration;
}

std::shared_ptr<QuotaBucket> QuotaLedger::get_bucket(const QuotaEntity& owner, QuotaKind kind,
                                                     std::uint64_t limit, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  if (buckets_.size() >= cleanup_count_) {
    std::erase_if(
        buckets_, [now, is_over_limit = buckets_.size() > kMaxBucketCount](const auto& entry) {
          return entry.second.use_count() == 1 && (is_over_limit || entry.second->is_full(now));
        });
    cleanup_count_ = (2 * buckets_.size()) + 64;
  }
  std::shared_ptr<QuotaBucket>& bucket = buckets_[{owner, kind, limit}];
  if (!bucket) bucket = std::make_shared<QuotaBucket>(static_cast<double>(limit) / kQuotaScale);
  return bucket;
}

}  // namespace vrlog::kafka
