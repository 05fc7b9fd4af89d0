#pragma once

#include <vector>

#include "base/lifetime.h"
#include "partition/duplicate_checker.h"
#include "partition/unsequenced_order.h"

namespace vrlog::partition {

// The primary's append path: deduplicates batches, stamps them and packs them into entries.
class AppendHandler {
 public:
  explicit AppendHandler(Context& context) : context_(context) {}

  void start_leading();
  void stop_leading();
  void handle_append(const vsr::Request& request, Responder responder);
  // Proposes the batches accepted since the last call.
  void flush_appends();
  Offset get_next_offset() const { return next_offset_; }
  bool has_unapplied_gap() const { return accepted_gap_end_ > context_.state.log.end_offset; }
  // Accepts a transaction's marker, whatever else is refused. Its request has reserved the offset.
  void append_marker(const Buffer& marker);
  // Like confirm_leadership, and includes the batches that the next flush_appends proposes.
  void await_accepted_batches(vsr::ProposalCallback on_outcome);
  // Resumes appends once the disk has space, and follows TopicConfig::min_leader_epoch.
  void handle_tick();
  bool needs_tick() const { return unsequenced_refusal_ || needs_higher_epoch(); }
  void prepare_handover() { order_.prepare_handover(); }

 private:
  // The replies to the batches of one entry.
  struct PendingReplies {
    struct Recipient {
      vsr::ReplyCallback on_reply;
      vsr::AppendResult result;
    };

    std::vector<Recipient> recipients;

    void operator()(vsr::Outcome outcome);
  };

  struct DeferredAppend {
    // Only the header if is_too_large.
    Buffer batch;
    Responder responder;
    // The batch can only be a duplicate.
    bool is_too_large = false;
  };

  bool is_waiting_for_space() const { return unsequenced_refusal_ || context_.is_disk_full(); }
  void handle_oversized_batch(Bytes batch, Responder responder);
  void handle_sealed_append(const Buffer& bytes, Responder responder);
  // Handles a request that is mirrored, or is sent to a mirror target.
  void handle_mirrored_append(const vsr::Request& request, Responder responder);
  Status find_mirror_refusal(const vsr::Request& request) const;
  void skip_offsets(std::uint32_t offset_count, Responder responder);
  ProducerTable::Verdict admit_batch(BatchView batch);
  // Returns the offset below which the records precede the last undelete of a topic with a shared
  // name, or else 0.
  Offset get_undelete_offset() const;
  // Returns how long a batch of an unknown producer waits for its predecessors.
  std::int64_t get_predecessor_timeout_ms(BatchView batch) const;
  LeaderEpoch get_min_leader_epoch() const;
  bool needs_higher_epoch() const;
  // Proposes TopicConfig::min_leader_epoch if the partition is below it.
  void raise_leader_epoch();
  void log_full_table();
  Status get_refusal_status() const;
  void refuse_batch(BatchView batch, Responder& responder);
  void accept_batch(BatchView batch, Responder responder);
  void open_entry(std::size_t batch_size);
  void propose_entry();
  // Answers a duplicate or deferred batch.
  void resolve_append(DeferredAppend append);

  Context& context_;
  // The state that follows all accepted batches.
  Offset next_offset_;
  // The end of the last batch with a mirrored gap.
  Offset accepted_gap_end_;
  LeaderEpoch leader_epoch_;
  std::uint64_t segment_size_ = 0;
  LogTime segment_first_time_;
  UnsequencedOrder order_{context_};

  // The encoded AppendCommand that is being filled, or empty.
  BufferBuilder entry_;
  std::size_t entry_header_size_ = 0;
  std::size_t max_entry_size_ = 0;
  Offset entry_start_offset_;
  LogTime entry_log_time_;
  std::int64_t entry_append_time_ = -1;
  PendingReplies replies_;
  // The sizes of the previous entry predict those of the next.
  std::size_t previous_entry_size_ = 0;
  std::size_t previous_batch_count_ = 1;

  std::vector<DeferredAppend> deferred_;
  DuplicateChecker duplicates_{context_};
  // A batch without a sequence was refused with this status. Its successors may be in flight, and
  // must not be stored ahead of its retry.
  std::optional<Status> unsequenced_refusal_;
  MonotonicTime next_warning_time_;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
