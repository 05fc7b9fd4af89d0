#pragma once

#include <boost/intrusive/list.hpp>

#include "io/event_loop.h"

namespace vrlog::replica {

// Holds the small requests of a saturated shard briefly, and releases those of all its groups
// together. Entries, WAL writes and sends become fewer and larger on every member, which saves more
// time than the requests wait. See journal/design/cores.md.
class AdmissionPacer {
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  // One replica. It admits no request while is_linked().
  struct Waiter : Hook {
    explicit Waiter(Task callback) : on_released(std::move(callback)) {}

    Task on_released;
  };

  explicit AdmissionPacer(io::EventLoop& loop)
      : timer_(loop.create_timer([this] { release_waiters(); })) {}

  // load is the shard's result of compute_load for the last sample_interval.
  void record_load(double load, Duration sample_interval);
  // Precedes each ordered request. is_first means that no other request of the replica is waiting.
  void record_request(Waiter& waiter, std::size_t size, bool is_first);

 private:
  void release_waiters();

  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  std::unique_ptr<io::Timer> timer_;
  Duration delay_{};
  // The number of replicas that were released last.
  std::int64_t group_count_ = 1;
  // Since the last record_load.
  std::int64_t request_count_ = 0;
};

}  // namespace vrlog::replica
