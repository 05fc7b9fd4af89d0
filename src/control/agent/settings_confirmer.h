#pragma once

#include "control/agent/session.h"

namespace vrlog::control {

// Implements Agent::confirm_topic_settings. The callers of one node share one call to the control
// primary at a time. See journal/design/settings-barrier.md.
//
// A control group that was restored from a backup confirms its old settings until a node with newer
// metadata registers. Each peer is therefore asked, once for each branch of the metadata, which
// version it has.
class SettingsConfirmer {
 public:
  static constexpr std::string_view kOperation = "node.report_branch";

  SettingsConfirmer(AgentContext& context, const MetadataCache& cache, const Session& session)
      : context_(context), cache_(cache), session_(session) {}

  void confirm_settings(const std::set<NodeId>& peers, Agent::SettingsCallback on_done);
  // Answers kOperation.
  AdminReply make_reply() const;

 private:
  struct PeerCopy {
    // Absent if the peer's release lacks kOperation.
    std::optional<BranchId> branch;
    MetadataVersion version;
    // When the answer arrived, and the local branch when it was requested.
    MonotonicTime reply_time;
    BranchId local_branch;
  };

  void schedule_call();
  void start_call();
  void wait_for_topics();
  void finish_call(bool is_confirmed);
  void request_copy(NodeId node);
  void record_copy(NodeId node, const std::optional<PeerCopy>& copy);
  bool is_copy_included(const PeerCopy& copy) const;

  AgentContext& context_;
  const MetadataCache& cache_;
  const Session& session_;
  // Those of the running call, and those that need a call that starts later.
  std::vector<Agent::SettingsCallback> waiters_;
  std::vector<Agent::SettingsCallback> next_waiters_;
  std::set<NodeId> next_peers_;
  MonotonicTime call_time_ = context_.get_time();
  // The control primary's answer to the running call.
  MetadataVersion confirmed_version_;
  std::map<NodeId, PeerCopy> copies_;
  std::set<NodeId> queried_nodes_;
  std::unique_ptr<io::Timer> call_timer_ = context_.loop.create_timer([this] { start_call(); });
  std::unique_ptr<io::Timer> poll_timer_ =
      context_.loop.create_timer([this] { wait_for_topics(); });
};

}  // namespace vrlog::control
