#pragma once

#include "storage/wal_writer.h"

namespace vrlog::storage {

// No call or completion runs inside a call to the ShardStore, and each may call the ShardStore.
class ShardListener {
 public:
  virtual ~ShardListener() = default;

  // Every entry up to and including sequence is durable.
  virtual void handle_entries_durable(WalSequence sequence) = 0;
  // The group's applied entries occupy WAL space that is needed soon. The host must write a
  // checkpoint and then a state that names it. Not repeated until a newer checkpoint is durable,
  // except once a second for entries in overflow files.
  virtual void handle_checkpoint_needed(GroupId group) = 0;
  virtual void handle_disk_full_changed(bool is_full) = 0;
  // is_backlogged returned true for group, and may now return false.
  virtual void handle_backlog_cleared(GroupId group) = 0;
  // A write or sync failed. The store completes nothing more, and the node must stop.
  virtual void handle_fatal_error(const Error& error) = 0;
};

}  // namespace vrlog::storage
