#pragma once

#include "control/admin/operations.h"
#include "control/agent/metadata_follower.h"
#include "control/agent/session.h"

namespace vrlog::control {

// Passes admin operations to the control primary, through its failovers. With no primary, it
// answers those that only read from the local metadata and from the reports of some nodes.
//
// A change is done, certainly not done, or unknown (kTimeout). Once the outcome of one attempt is
// unknown, only the success of another attempt gives a different answer.
class AdminClient {
 public:
  // The base version that a caller has chosen, who also decides whether to continue with a newer
  // one, or else the check that precedes the use of each base version.
  using Precondition = std::variant<MetadataVersion, ClientCheck>;

  AdminClient(AgentContext& context, MetadataCache& cache, Discovery& discovery,
              const Session& session, MetadataFollower& follower)
      : context_(context),
        cache_(cache),
        discovery_(discovery),
        session_(session),
        follower_(follower) {}

  void call_operation(const std::string& name, const nlohmann::json& arguments,
                      Precondition precondition, Agent::AdminCallback on_done);

 private:
  struct PendingCall {
    AdminRequest request;
    OperationKind kind = OperationKind::kRead;
    Precondition precondition;
    // An attempt may have made the change, or may still make it.
    bool has_unknown_outcome = false;
    MonotonicTime deadline;
    Agent::AdminCallback on_done;
    std::unique_ptr<io::Timer> timer;
    // Set while the call waits for its changes to be published.
    std::optional<std::string> result_json;
    // The last kUnavailable answer.
    std::optional<Error> refusal;
  };

  void start_at_version(std::uint64_t call_id, MetadataVersion base_version);
  void continue_call(std::uint64_t call_id);
  void handle_reply(std::uint64_t call_id, const Result<AdminReply>& reply);
  void wait_for_publication(std::uint64_t call_id, MetadataVersion version);
  void wait_for_fencing(std::uint64_t call_id);
  void handle_fencing_reply(std::uint64_t call_id, const Result<AdminReply>& reply);
  NodeId get_primary() const;
  void answer_locally(std::uint64_t call_id);
  void finish_call(std::uint64_t call_id, const Result<std::string>& result_json);

  AgentContext& context_;
  MetadataCache& cache_;
  Discovery& discovery_;
  const Session& session_;
  MetadataFollower& follower_;
  std::uint64_t last_call_id_ = 0;
  std::map<std::uint64_t, PendingCall> calls_;
};

}  // namespace vrlog::control
