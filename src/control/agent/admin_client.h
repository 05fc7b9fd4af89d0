#pragma once

#include "control/admin/operations.h"
#include "control/agent/session.h"

namespace vrlog::control {

// Passes admin operations to the control primary, through its failovers. With no primary, it
// answers those that only read from the local metadata and from the reports of some nodes.
class AdminClient {
 public:
  AdminClient(AgentContext& context, MetadataCache& cache, Discovery& discovery,
              const Session& session)
      : context_(context), cache_(cache), discovery_(discovery), session_(session) {}

  void call_operation(const std::string& name, const nlohmann::json& arguments,
                      std::optional<MetadataVersion> base_version, Agent::AdminCallback on_done);

 private:
  struct PendingCall {
    AdminRequest request;
    OperationKind kind = OperationKind::kRead;
    // The caller chose request.base_version, and decides whether to continue with a newer one.
    bool has_fixed_version = false;
    MonotonicTime deadline;
    Agent::AdminCallback on_done;
    std::unique_ptr<io::Timer> timer;
    // Set while the call waits for its changes to be published.
    std::optional<std::string> result_json;
    // The last kUnavailable answer.
    std::optional<Error> refusal;
  };

  void continue_call(std::uint64_t call_id);
  void handle_reply(std::uint64_t call_id, NodeId primary, const Result<AdminReply>& reply);
  void answer_locally(std::uint64_t call_id);
  void finish_call(std::uint64_t call_id, const Result<std::string>& result_json);

  AgentContext& context_;
  MetadataCache& cache_;
  Discovery& discovery_;
  const Session& session_;
  std::uint64_t last_call_id_ = 0;
  std::map<std::uint64_t, PendingCall> calls_;
};

}  // namespace vrlog::control
