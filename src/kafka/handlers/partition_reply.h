#pragma once

#include "kafka/protocol/errors.h"
#include "partition/requests.h"

namespace vrlog::kafka {

// Decodes a partition's reply to a read into body, and returns its Kafka error.
//
// A client_epoch below the primary's is no error: only committed records are ever read, so the
// answer is right at any older epoch, and a client that is served by forwarding needs no retry.
// The caller must withhold the records of a Fetch.
template <typename Body>
protocol::KafkaError parse_read_reply(const vsr::Reply& reply, std::int32_t client_epoch,
                                      Body& body) {
  if (reply.outcome != vsr::Outcome::kCompleted) return protocol::kNotLeaderOrFollower;
  const Result<Body> decoded = partition::parse_reply<Body>(reply);
  if (!decoded) return protocol::kNotLeaderOrFollower;
  if (client_epoch > decoded->leader_epoch.value) return protocol::kUnknownLeaderEpoch;
  body = *decoded;
  return protocol::KafkaError(static_cast<std::int16_t>(body.status));
}

}  // namespace vrlog::kafka
