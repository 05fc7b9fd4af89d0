#include "kafka/bulk_queue.h"

namespace vrlog::kafka {
namespace {

// An older request probably waits for a primary, and must not stop those of other partitions.
constexpr Duration kMaxChargeTime = 25ms;

}  // namespace

BulkQueue::RequestId BulkQueue::add_request(std::size_t size, Task on_turn) {
  const std::lock_guard lock(mutex_);
  waiting_requests_[++last_id_] = {size, std::move(on_turn)};
  return last_id_;
}

std::optional<MonotonicTime> BulkQueue::admit_request(RequestId id, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  if (waiting_requests_.begin()->first != id) return MonotonicTime::max();
  const MonotonicTime next_expiry_time = expire_charges(now);
  if (!window_.admits_size(charged_size_, now)) return next_expiry_time;
  const std::size_t size = waiting_requests_.extract(id).mapped().size;
  charges_[id] = {size, now, now + kMaxChargeTime};
  charged_size_ += size;
  notify_first_request();
  return std::nullopt;
}

void BulkQueue::remove_request(RequestId id, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  waiting_requests_.erase(id);
  if (const auto entry = charges_.find(id); entry != charges_.end()) {
    Charge& charge = entry->second;
    charge.expiry_time =
        std::min(charge.expiry_time, now + window_.get_idle_time(now - charge.admission_time, now));
  }
  notify_first_request();
}

Duration BulkQueue::record_traffic(const LightTraffic& traffic, MonotonicTime now) {
  const std::lock_guard lock(mutex_);
  window_.record_traffic(traffic, !waiting_requests_.empty(), now);
  return window_.get_latency_limit();
}

MonotonicTime BulkQueue::expire_charges(MonotonicTime now) {
  MonotonicTime next_time = MonotonicTime::max();
  for (auto entry = charges_.begin(); entry != charges_.end();) {
    if (const Charge& charge = entry->second; charge.expiry_time > now) {
      next_time = std::min(next_time, charge.expiry_time);
      ++entry;
    } else {
      charged_size_ -= charge.size;
      entry = charges_.erase(entry);
    }
  }
  return next_time;
}

void BulkQueue::notify_first_request() {
  if (!waiting_requests_.empty()) waiting_requests_.begin()->second.on_turn();
}

}  // namespace vrlog::kafka
