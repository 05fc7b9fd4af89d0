#pragma once

#include <vector>

#include "base/ring_queue.h"
#include "replica/group_type.h"
#include "replica/host/outbox.h"

namespace vrlog::replica {

// The requests that wait for a primary's state machine, and the probes that wait for a primary.
class AdmissionQueue {
 public:
  struct WaitingRequest {
    vsr::Request request;
    ReplyAddress reply_address;
    RequestSender sender;
  };

  AdmissionQueue(NodeId node_id, const GroupType& type) : node_id_(node_id), type_(type) {}

  // location has a token while this replica leads. A change of token refuses all waiting requests.
  void set_location(PrimaryLocation location);
  const PrimaryLocation& get_location() const { return location_; }

  // Queues the request if it has the current token. Otherwise it answers or holds it as a probe.
  void add_request(RoutedRequest& routed, ReplyAddress reply_address);
  void answer_probes();
  bool has_probes() const { return !probes_.empty(); }

  RingQueue<WaitingRequest>& get_requests() { return requests_; }
  // See GroupType::is_read.
  std::vector<WaitingRequest>& get_reads() { return reads_; }

 private:
  // False while the primary is unknown, or is this replica and has not started its view.
  bool is_location_final() const;
  void withdraw_requests(const RoutedRequest& probe);

  NodeId node_id_;
  const GroupType& type_;
  PrimaryLocation location_;
  RingQueue<WaitingRequest> requests_;
  std::vector<WaitingRequest> reads_;
  std::vector<ReplyAddress> probes_;
};

}  // namespace vrlog::replica
