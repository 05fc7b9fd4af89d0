#include "replica/host/admission_queue.h"

#include <absl/container/flat_hash_set.h>

#include "format/decoder.h"

namespace vrlog::replica {

void AdmissionQueue::set_location(PrimaryLocation location) {
  if (location.token != location_.token) {
    for (const WaitingRequest& waiting : requests_) waiting.reply_address.send_location({});
    for (const WaitingRequest& waiting : reads_) waiting.reply_address.send_location({});
    requests_.clear();
    reads_.clear();
  }
  location_ = location;
  if (is_location_final()) answer_probes();
}

void AdmissionQueue::add_request(RoutedRequest& routed, ReplyAddress reply_address) {
  if (routed.has_expired && routed.token != AdmissionToken{} && routed.token == location_.token) {
    // Another token refuses its successors too. Tokens are odd, so that none is AdmissionToken{}.
    set_location(
        {location_.node, location_.leader_epoch, AdmissionToken{location_.token.value + 2}});
  }
  if (routed.token == AdmissionToken{}) {
    if (!routed.request.body.empty()) withdraw_requests(routed);
    probes_.push_back(std::move(reply_address));
    if (is_location_final()) answer_probes();
  } else if (routed.token == location_.token && type_.is_read(routed.request)) {
    reads_.push_back({std::move(routed.request), std::move(reply_address)});
  } else if (routed.token == location_.token) {
    requests_.push_element({std::move(routed.request), std::move(reply_address), routed.sender});
  } else {
    reply_address.send_location({});
  }
}

void AdmissionQueue::withdraw_requests(const RoutedRequest& probe) {
  const auto withdrawal = format::decode_value<Withdrawal>(probe.request.body, format::kFormat1);
  if (!withdrawal) return;
  const absl::flat_hash_set<std::uint64_t> ids(withdrawal->request_ids.begin(),
                                               withdrawal->request_ids.end());
  const auto removed = std::ranges::remove_if(requests_, [&](const WaitingRequest& waiting) {
    if (waiting.sender != probe.sender || !ids.contains(waiting.reply_address.id)) return false;
    waiting.reply_address.send_location({});
    return true;
  });
  requests_.erase_end(removed.size());
}

void AdmissionQueue::answer_probes() {
  for (const ReplyAddress& probe : probes_) probe.send_location(location_);
  probes_.clear();
}

bool AdmissionQueue::is_location_final() const {
  return location_.token != AdmissionToken{} ||
         (location_.node != NodeId{} && location_.node != node_id_);
}

}  // namespace vrlog::replica
