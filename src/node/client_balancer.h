#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

namespace vrlog::node {

// Chooses the event loop that serves each new client connection. Loops are indexed with the shards
// before the frontends, and connections are numbered as they arrive. Thread-safe.
class ClientBalancer {
 public:
  ClientBalancer(std::size_t shard_count, std::size_t frontend_count,
                 std::size_t max_shard_client_count)
      : shard_count_(shard_count),
        frontend_count_(frontend_count),
        max_shard_client_count_(max_shard_client_count),
        client_counts_(shard_count + frontend_count) {}

  std::size_t choose_shard(std::size_t client_number) const { return client_number % shard_count_; }
  // Returns choose_shard(client_number), which has shard_client_count connections, or a frontend.
  std::size_t choose_loop(std::size_t client_number, std::size_t shard_client_count) const;
  // Call it whenever a frontend has adopted a connection.
  void record_client_count(std::size_t loop_index, std::size_t client_count) {
    client_counts_[loop_index] = client_count;
  }

 private:
  std::size_t shard_count_;
  std::size_t frontend_count_;
  std::size_t max_shard_client_count_;
  std::vector<std::atomic<std::size_t>> client_counts_;
};

}  // namespace vrlog::node
