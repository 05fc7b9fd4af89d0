#pragma once

#include <map>

#include "base/lifetime.h"
#include "kafka/connection/fence_probe.h"
#include "kafka/connection/server_context.h"
#include "kafka/connection/session.h"
#include "kafka/protocol/frame.h"
#include "kafka/protocol/produce.h"

namespace vrlog::kafka {

// Probes the fences for one transactional Produce request before any of its batches is submitted,
// for the clients that the plain refusal of a partition harms.
//
// After an error for one batch, KafkaJS partitions all records of the request again, including
// those that were stored. A client without a software name therefore has all batches refused, or
// none. franz-go needs a leader hint, which must be known when the response is encoded.
class BatchFenceCheck {
 public:
  // request is the decoded frame.
  BatchFenceCheck(ServerContext& context, Session& session, protocol::RequestFrame frame,
                  const protocol::ProduceRequest& request, bool is_atomic);

  // Returns true if there is nothing to wait for. Otherwise on_done reports the results later.
  bool start_probes(Task on_done);
  // Returns kNoError if the batch for group may be submitted.
  protocol::KafkaError get_error(GroupId group) const;
  const protocol::RequestFrame& get_frame() const { return frame_; }

 private:
  void handle_status(const BatchIdentity& batch, std::optional<FenceStatus> status);

  ServerContext& context_;
  Session& session_;
  const protocol::RequestFrame frame_;
  const std::string transactional_id_;
  const bool is_atomic_;
  std::vector<BatchIdentity> batches_;
  std::map<GroupId, protocol::KafkaError> errors_;
  std::size_t pending_count_ = 0;
  Task on_done_;
  Lifetime lifetime_;
};

}  // namespace vrlog::kafka
