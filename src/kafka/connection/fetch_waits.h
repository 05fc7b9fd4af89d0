#pragma once

#include "base/lifetime.h"
#include "io/event_loop.h"
#include "kafka/connection/fetch_history.h"
#include "kafka/connection/partition_map.h"
#include "kafka/connection/shared_tails.h"
#include "kafka/connection/validation_tracker.h"
#include "partition/requests.h"

namespace vrlog::kafka {

class FetchSession;

// The requests of one connection that wait for records at the end of a partition. A wait outlives
// the Fetch that started it, so a later Fetch needs no request for a partition that is unchanged.
// It holds no records: a reply that no active Fetch listens for is discarded.
class FetchWaits {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_wait_reply(std::size_t cursor_index, vsr::Reply reply) = 0;
  };

  explicit FetchWaits(SharedTails& tails) : tails_(tails) {}

  // listener gets the replies to the waits that are started or adopted from now on. It adopts none
  // of another isolation.
  void set_listener(std::weak_ptr<Listener> listener, partition::Isolation isolation);

  // Replaces any wait for group. offsets is the partition's latest reply, and request.offset must
  // be its end_offset. Without cursor_index, the wait only shows that offsets are still current.
  void start_wait(GroupId group, const partition::FetchRequest& request,
                  const partition::FetchReply& offsets, std::optional<std::size_t> cursor_index,
                  MonotonicTime now);

  // Returns the partition's offsets if a wait is in progress, and a Fetch of offset with
  // client_epoch would get no error. Otherwise it forgets any wait for group. The listener gets the
  // reply only if offset is the end. The result is valid until the next call of any function.
  const partition::FetchReply* adopt_wait(GroupId group, Offset offset, std::int32_t client_epoch,
                                          std::size_t cursor_index, MonotonicTime now);
  // Requires that adopt_wait has just found a wait for group.
  void forget_wait(GroupId group) { waits_.erase_value(group); }

  // Shared, because a partition can reply after its Fetch and the connection have ended.
  const std::shared_ptr<FetchHistory>& get_history() const { return history_; }
  // Null unless the client has a session. Shared with the Fetch that is in progress.
  std::shared_ptr<FetchSession>& get_session() { return session_; }
  ValidationTracker& get_validations() { return validations_; }

 private:
  struct Wait {
    partition::FetchReply offsets;
    MonotonicTime deadline;
    std::uint64_t wait_id = 0;
    // cursor_index is valid only for this listener.
    std::uint64_t listener_id = 0;
    std::size_t cursor_index = 0;
  };

  void handle_reply(GroupId group, std::uint64_t wait_id, vsr::Reply reply);

  SharedTails& tails_;
  PartitionMap<Wait> waits_;
  std::weak_ptr<Listener> listener_;
  std::uint64_t listener_id_ = 0;
  std::uint64_t last_wait_id_ = 0;
  partition::Isolation isolation_ = partition::Isolation::kUnknown;
  std::shared_ptr<FetchHistory> history_ = std::make_shared<FetchHistory>();
  std::shared_ptr<FetchSession> session_;
  ValidationTracker validations_;
  Lifetime lifetime_;
};

}  // namespace vrlog::kafka
