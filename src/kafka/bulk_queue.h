#pragma once

#include <map>
#include <mutex>

#include "base/function.h"
#include "kafka/bulk_window.h"

namespace vrlog::kafka {

// Admits the large Produce requests of all event loops of a node in their order of arrival, within
// one BulkWindow. Thread-safe.
class BulkQueue {
 public:
  using RequestId = std::uint64_t;

  // on_turn asks for a call of admit_request. It runs on any thread, under the queue's lock.
  RequestId add_request(std::size_t size, Task on_turn);
  // Returns nothing if the request is admitted, and otherwise the time at which to call it again.
  std::optional<MonotonicTime> admit_request(RequestId id, MonotonicTime now);
  // The request is complete or abandoned.
  void remove_request(RequestId id, MonotonicTime now);
  // Returns the new BulkWindow::get_latency_limit.
  Duration record_traffic(const LightTraffic& traffic, MonotonicTime now);

 private:
  struct WaitingRequest {
    std::size_t size = 0;
    Task on_turn;
  };

  // An admitted request's part of the window.
  struct Charge {
    std::size_t size = 0;
    MonotonicTime admission_time;
    MonotonicTime expiry_time;
  };

  // Returns the earliest expiry_time of the remaining charges.
  MonotonicTime expire_charges(MonotonicTime now);
  void notify_first_request();

  std::mutex mutex_;
  BulkWindow window_;
  RequestId last_id_ = 0;
  std::map<RequestId, WaitingRequest> waiting_requests_;
  std::map<RequestId, Charge> charges_;
  std::size_t charged_size_ = 0;
};

}  // namespace vrlog::kafka
