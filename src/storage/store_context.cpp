#include "storage/store_context.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/shard_recovery.h"

namespace vrlog::storage {
namespace {

OpenWal take_wal(ShardImage& image) {
  const WalRecord& record = image.record.wal;
  return {.file = std::move(image.wal_file),
          .end_file = std::move(image.wal_end_file),
          .has_copies = image.has_wal_copies,
          .geometry = {.size = record.size, .salt = record.salt},
          .tail = record.tail,
          .head = image.scan.head,
          .last_write = std::move(image.scan.last_write),
          .versions = image.scan.versions};
}

}  // namespace

StoreContext::StoreContext(io::EventLoop& shard_loop, ShardImage& image,
                           ShardListener& shard_listener, Task on_wal_progress)
    : loop(shard_loop),
      listener(shard_listener),
      path(image.path),
      options(image.options),
      level(image.format_level),
      record(image.record),
      records(loop, image.table, statistics,
              [this](const Error& error) { handle_overwrite_error(error); }),
      wal(loop, take_wal(image), options, records, statistics,
          {.on_progress = std::move(on_wal_progress),
           .on_error = [this](const Error& error) { handle_overwrite_error(error); }}),
      space(loop, path, options, image.shard_count,
            [this](bool is_full) { listener.handle_disk_full_changed(is_full); }) {
  if (!image.scan.versions.empty()) newest_version = *image.scan.versions.rbegin();
  wal.set_format_level(level);
}

void StoreContext::run_waiting_tasks() {
  for (; !waiting_tasks_.empty() && waiting_tasks_.front().first <= wal.get_durable_position();
       waiting_tasks_.pop_front()) {
    waiting_tasks_.front().second();
  }
}

void StoreContext::write_shard_record(Task on_durable) {
  record.wal.durable_position = wal.get_durable_position();
  records.write_slot(0, record, level, std::move(on_durable));
}

void StoreContext::run_when_wal_durable(Task task) {
  if (wal.get_durable_position() == wal.get_head()) {
    task();
  } else {
    waiting_tasks_.emplace_back(wal.get_head(), std::move(task));
  }
}

void StoreContext::handle_overwrite_error(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) space.release_for_overwrite();
  handle_file_error(error);
}

void StoreContext::handle_file_error(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) {
    space.report_no_space(error);
  } else {
    handle_fatal_error(error);
  }
}

void StoreContext::handle_fatal_error(const Error& error) {
  if (std::exchange(has_failed, true)) return;
  hit_probe<"storage.fatal_error">();
  wal.stop_writing();
  records.stop_writing();
  log_error("event=storage_failed path={:?} error={:?}", path, error.message);
  listener.handle_fatal_error(error);
}

}  // namespace vrlog::storage
