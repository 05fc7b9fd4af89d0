#pragma once

#include "base/time.h"
#include "format/durable_state.h"

namespace vrlog::vsr {

// Tracks which of a replica's writes are durable. State changes are numbered, and all changes that
// are made while a write is in flight share the next write.
class WriteTracker {
 public:
  explicit WriteTracker(format::DurableState durable) : durable_(std::move(durable)) {}

  const format::DurableState& get_durable_state() const { return durable_; }
  format::EpochView get_durable_view() const {
    return {.epoch = durable_.membership.epoch, .view = durable_.view};
  }

  void mark_state_changed() { ++last_change_; }
  // The log or log_view was replaced. is_log_durable() is false until that is written.
  void mark_log_replaced() { log_change_ = ++last_change_; }
  bool is_log_durable() const { return durable_change_ >= log_change_; }

  bool can_start_state_write() const {
    return !is_state_in_flight() && last_change_ > durable_change_;
  }

  const format::DurableState& start_state_write(format::DurableState state, MonotonicTime now) {
    in_flight_ = std::move(state);
    in_flight_change_ = last_change_;
    state_start_time_ = now;
    return in_flight_;
  }

  void complete_state_write() {
    CHECK(is_state_in_flight(), "group={}", durable_.group);
    std::swap(durable_, in_flight_);
    durable_change_ = in_flight_change_;
  }

  std::size_t get_pending_entry_count() const { return pending_entry_count_; }

  void start_entry_write(MonotonicTime now) {
    if (pending_entry_count_++ == 0) entry_progress_time_ = now;
  }

  void complete_entry_writes(std::size_t entry_count, MonotonicTime now) {
    CHECK(entry_count <= pending_entry_count_, "group={} entry_count={} pending_entry_count={}",
          durable_.group, entry_count, pending_entry_count_);
    pending_entry_count_ -= entry_count;
    entry_progress_time_ = now;
  }

  bool is_state_in_flight() const { return in_flight_change_ > durable_change_; }
  bool is_idle() const { return pending_entry_count_ == 0 && durable_change_ == last_change_; }

  // Both return whether a write has made no progress since before time.
  bool is_entry_stalled_since(MonotonicTime time) const {
    return pending_entry_count_ > 0 && entry_progress_time_ < time;
  }
  bool is_state_stalled_since(MonotonicTime time) const {
    return is_state_in_flight() && state_start_time_ < time;
  }

 private:
  format::DurableState durable_;
  format::DurableState in_flight_;
  std::uint64_t last_change_ = 0;
  std::uint64_t log_change_ = 0;
  std::uint64_t in_flight_change_ = 0;
  std::uint64_t durable_change_ = 0;
  MonotonicTime state_start_time_;
  std::size_t pending_entry_count_ = 0;
  MonotonicTime entry_progress_time_;
};

}  // namespace vrlog::vsr
