#pragma once

#include <map>

#include "base/lifetime.h"
#include "partition/context.h"
#include "partition/requests.h"

namespace vrlog::partition {

// Answers DeleteRecordsRequest: confirms leadership, reads the batch that contains the offset,
// and commits a HideRecordsCommand. The DeleteRecordsCommand follows after deletion_delay_ms,
// unless an UndeleteRecordsRequest comes first. A majority of full disks or an older format version
// omits the delay.
class DeleteHandler {
 public:
  explicit DeleteHandler(Context& context) : context_(context) {}

  void handle_request(const DeleteRecordsRequest& request, Responder responder);
  void handle_request(const UndeleteRecordsRequest& request, Responder responder);
  void handle_tick();
  // See vsr::StateMachine::get_idle_duration.
  Duration get_idle_duration() const;
  void stop_leading();
  bool has_proposals() const { return proposal_count_ > 0; }

 private:
  struct PendingDeletion {
    Responder responder;
    std::optional<Command> command;
    bool is_proposed = false;
  };

  void find_batch(std::uint64_t id, Offset offset);
  void set_command(std::uint64_t id, Command command);
  // Proposes the commands that are ready, if the host allows it.
  void propose_commands();
  Status find_refusal(const Command& command) const;
  // Returns the command that hides the records of a DeleteRecordsCommand, if it can be delayed.
  Command delay_command(const Command& command) const;
  // id need not be that of a request.
  void propose_command(std::uint64_t id, const Command& command);
  void finish_deletion(std::uint64_t id, Status status);

  Context& context_;
  std::map<std::uint64_t, PendingDeletion> deletions_;
  std::uint64_t next_id_ = 0;
  std::size_t proposal_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
