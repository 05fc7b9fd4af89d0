#pragma once

#include <cstddef>
#include <vector>

#include "io/loop_load.h"

namespace vrlog::node {

// Returns the utilization of an event loop between two samples that are interval apart, plus a term
// for the time that its clients waited. A saturated loop batches more as its work grows, so only
// that time tells two saturated loops apart. On any other loop, clients wait only behind bursts,
// and the term is omitted. See journal/design/busy-nodes.md.
double compute_load(const io::LoopLoad& previous, const io::LoopLoad& current, Duration interval);
// Returns the part of that utilization which moving all connections would remove.
double compute_client_load(const io::LoopLoad& previous, const io::LoopLoad& current,
                           Duration interval);

// Decides which event loops serve client connections. It uses as few as are not saturated, because
// each hop between threads costs CPU and latency. Loops are indexed with the shards before the
// frontends, and the active ones are a prefix that includes all shards. See
// journal/design/cores.md.
class ClientBalancer {
 public:
  struct Move {
    std::size_t source_index = 0;
    std::size_t target_index = 0;
    // Of the source's connections.
    double fraction = 0;
  };

  ClientBalancer(std::size_t shard_count, std::size_t loop_count)
      : shard_count_(shard_count),
        active_count_(shard_count),
        loads_(loop_count),
        client_loads_(shard_count) {}

  // Returns the index of the loop for a new connection.
  std::size_t choose_loop();
  // The arguments have a result of compute_load and of compute_client_load for each loop. Call it
  // at a constant interval.
  void record_loads(const std::vector<double>& loads, const std::vector<double>& client_loads);
  // Whether every loop is active and saturated.
  bool needs_loop() const { return active_count_ == loads_.size() && is_saturated(); }
  void add_loop();
  // Whether clients wait on every loop that may be active.
  bool is_overloaded() const;
  // The active loops beyond max_count, other than shards, become inactive.
  void set_max_active_count(std::size_t max_count);
  // Includes a move of all connections from each inactive loop.
  std::vector<Move> plan_moves() const;

  std::size_t get_shard_count() const { return shard_count_; }
  std::size_t get_active_count() const { return active_count_; }

 private:
  std::size_t find_least_loaded_index() const;
  bool is_saturated() const;
  void activate_loop_if_saturated();
  bool can_deactivate_loop() const;
  double compute_move_fraction(std::size_t source_index, std::size_t target_index) const;

  std::size_t shard_count_;
  std::size_t active_count_;
  std::size_t max_active_count_ = SIZE_MAX;
  // Moving averages, which include an estimate for recently assigned connections.
  std::vector<double> loads_;
  // Moving averages, for the shards.
  std::vector<double> client_loads_;
  std::size_t connection_count_ = 0;
  // The consecutive samples in which can_deactivate_loop() was true.
  std::size_t underloaded_sample_count_ = 0;
};

}  // namespace vrlog::node
