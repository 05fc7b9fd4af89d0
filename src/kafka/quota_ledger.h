#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/client_quota.h"
#include "base/time.h"

namespace vrlog::kafka {

// A token bucket that holds one second's worth of its rate, and can go into debt. Thread-safe.
class QuotaBucket {
 public:
  explicit QuotaBucket(double rate) : rate_(rate) {}

  double get_rate() const { return rate_; }
  // Returns the time at which the bucket is out of debt.
  MonotonicTime consume_tokens(double amount, MonotonicTime now);
  bool is_full(MonotonicTime now) const { return full_time_.load() <= now; }

 private:
  const double rate_;
  std::atomic<MonotonicTime> full_time_{MonotonicTime::min()};
};

// The buckets of one node, which all its event loops share. Thread-safe.
class QuotaLedger {
 public:
  // Returns the same bucket for equal arguments. limit is in units of 1 / kQuotaScale.
  std::shared_ptr<QuotaBucket> get_bucket(const QuotaEntity& owner, QuotaKind kind,
                                          std::uint64_t limit, MonotonicTime now);

 private:
  std::mutex mutex_;
  std::map<std::tuple<QuotaEntity, QuotaKind, std::uint64_t>, std::shared_ptr<QuotaBucket>>
      buckets_;
  // The bucket count at which unused ones are removed.
  std::size_t cleanup_count_ = 0;
};

}  // namespace vrlog::kafka
