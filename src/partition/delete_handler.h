#pragma once

#include <map>

#include "base/lifetime.h"
#include "partition/context.h"
#include "partition/requests.h"

namespace vrlog::partition {

// Answers DeleteRecordsRequest: confirms leadership, reads the batch that contains the offset,
// and commits a DeleteRecordsCommand.
class DeleteHandler {
 public:
  explicit DeleteHandler(Context& context) : context_(context) {}

  void handle_request(const DeleteRecordsRequest& request, Responder responder);
  // Proposes the commands that are ready, if the host allows it.
  void propose_commands();
  void stop_leading();
  bool has_proposals() const { return proposal_count_ > 0; }

 private:
  struct PendingDeletion {
    Responder responder;
    std::optional<DeleteRecordsCommand> command;
  };

  void find_batch(std::uint64_t id, Offset offset);
  void set_command(std::uint64_t id, const DeleteRecordsCommand& command);
  void finish_deletion(std::uint64_t id, Status status);

  Context& context_;
  std::map<std::uint64_t, PendingDeletion> deletions_;
  std::uint64_t next_id_ = 0;
  std::size_t proposal_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
