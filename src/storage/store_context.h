#pragma once

#include "storage/file_queue.h"
#include "storage/shard_listener.h"
#include "storage/space_monitor.h"

namespace vrlog::storage {

struct ShardImage;

// The writers and the failure state that the components of a ShardStore share.
class StoreContext {
 public:
  StoreContext(io::EventLoop& shard_loop, ShardImage& image, ShardListener& shard_listener,
               Task on_wal_progress);

  bool is_stopped() const { return is_closing || has_failed; }
  void record_version(FormatVersion version) { newest_version = std::max(newest_version, version); }
  void write_shard_record(Task on_durable);
  // Runs task once the writes that have started are durable.
  void run_when_wal_durable(Task task);
  // Runs those tasks whose writes have become durable.
  void run_waiting_tasks();
  FileQueue create_file_queue() {
    return {loop, [this](const Error& error) { handle_file_error(error); }};
  }

  io::EventLoop& loop;
  ShardListener& listener;
  std::string path;
  StorageOptions options;
  FormatVersion level;
  FormatVersion newest_version;
  ShardRecord record;
  StorageStatistics statistics;
  RecordWriter records;
  WalWriter wal;
  SpaceMonitor space;
  // The sum over all replicas.
  std::uint64_t unapplied_size = 0;
  bool is_closing = false;
  bool has_failed = false;

 private:
  void handle_overwrite_error(const Error& error);
  void handle_file_error(const Error& error);
  void handle_fatal_error(const Error& error);

  // Each task runs once the WAL is durable up to the position.
  std::deque<std::pair<WalPosition, Task>> waiting_tasks_;
};

}  // namespace vrlog::storage
