#pragma once

#include "environment/machine.h"

namespace vrlog::simulation {

// Errors of one node's disk that change no durable byte.
class TransientFaults {
 public:
  // After skipped_count more reads, failure_count consecutive ones fail.
  void fail_reads(std::uint64_t skipped_count, std::uint64_t failure_count) {
    remaining_read_count_ = skipped_count + failure_count;
    failure_count_ = failure_count;
  }
  // Fails the first sync of the checkpoint log that follows a read of it.
  void fail_next_compaction() { awaited_kind_ = Kind::kRead; }

  bool should_fail(const environment::DiskOperation& operation) {
    if (operation.kind == awaited_kind_ &&
        operation.path.find("/checkpoints/") != std::string_view::npos) {
      awaited_kind_ = operation.kind == Kind::kRead ? std::optional(Kind::kSyncData) : std::nullopt;
      if (!awaited_kind_) return true;
    }
    if (operation.kind != Kind::kRead || remaining_read_count_ == 0) return false;
    --remaining_read_count_;
    return remaining_read_count_ < failure_count_;
  }

 private:
  using Kind = environment::DiskOperationKind;

  std::uint64_t remaining_read_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::optional<Kind> awaited_kind_;
};

}  // namespace vrlog::simulation
