#pragma once

#include "kafka/handlers/transaction_client.h"

// KafkaJS and kafka-python are harmed by the refusal of a participant's fence. They await the
// registration of a participant before they send it a request, so the response proves that request
// if both use one connection.
namespace vrlog::kafka {

// Returns the node that FindCoordinator names for partition. A kafka-python producer gets one node
// for its transactional ID and its groups. KafkaJS asks any node before each request, so it must
// get the node that release 1.6.0 names.
NodeId choose_coordinator(const Call& call, GroupId partition);
// Reads the fences of the participants of query, whose result is error, and then runs
// send_response.
void prove_participants(const CallPointer& call, const AddParticipantsQuery& query,
                        protocol::KafkaError error, Task send_response);
// Adds the proof of that response to a query for participant.
void apply_participant_proof(const Call& call, GroupId participant, ProducerQuery& query);

}  // namespace vrlog::kafka
