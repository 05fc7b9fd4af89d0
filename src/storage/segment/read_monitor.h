#pragma once

#include <boost/intrusive/list.hpp>

#include <map>
#include <set>

#include "base/ids.h"
#include "io/event_loop.h"

namespace vrlog::storage {

// Observes the reads of records on one shard and volume. A disk that only serves readers gets no
// write that would reveal its failure. See journal/design/read-failures.md.
class ReadMonitor {
 public:
  // A read that the disk has not completed within this time is stalled.
  static constexpr Duration kMaxReadDuration = 5s;

  explicit ReadMonitor(io::EventLoop& loop) : loop_(loop) {}

  // Returns a queue for the reads of group. It must not outlive this object.
  std::unique_ptr<io::DiskQueue> create_queue(GroupId group);
  void record_error(GroupId group);
  template <typename Value>
  void record_result(GroupId group, const Result<Value>& result) {
    if (!result && result.error().code == ErrorCode::kIo) record_error(group);
  }
  // Returns whether a read has had an I/O error since the last call.
  bool take_error() { return std::exchange(has_error_, false); }

  // Ages are sums of these steps, so they omit pauses of the process.
  void advance_time(Duration step);
  bool has_read_older_than(Duration age) const;
  std::set<GroupId> list_groups_with_read_older_than(Duration age) const;
  // False for a read that waits its turn on a busy disk, however old it is.
  bool has_stalled_read() const;
  // Returns the groups whose recent I/O errors have gone on for longer than a repair takes.
  std::set<GroupId> list_failing_groups() const;

 private:
  // The first incomplete job of a queue.
  struct Read : boost::intrusive::list_base_hook<
                    boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    GroupId group;
    Duration start_time{};
  };
  struct ErrorSeries {
    Duration first_time{};
    Duration last_time{};
  };
  class Queue;

  void start_read(Read& read);
  void finish_read(Read& read);

  io::EventLoop& loop_;
  // The oldest first.
  boost::intrusive::list<Read, boost::intrusive::constant_time_size<false>> reads_;
  std::map<GroupId, ErrorSeries> errors_;
  Duration time_{};
  Duration last_completion_time_{};
  // The highest start_time of a completed read.
  Duration completed_start_time_{};
  bool has_error_ = false;
};

}  // namespace vrlog::storage
