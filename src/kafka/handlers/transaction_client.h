#pragma once

#include "kafka/handlers/coordinator_client.h"
#include "kafka/protocol/transactions.h"

// Sends the requests of a transactional producer to a coordinator partition.
namespace vrlog::kafka {

inline constexpr std::size_t kMaxTransactionalIdSize = 1024;

// Returns why this node serves no transactions, or an empty string.
std::string_view find_transaction_refusal(const ServerContext& context);
// Returns the coordinator partition of transactional_id, if the user has right on it.
tl::expected<GroupId, protocol::KafkaError> locate_transaction(const Call& call, Right right,
                                                               std::string_view transactional_id);
// The call must be active, and must not be repeatable: a takeover would give it a later time.
ProducerQuery make_producer_query(const Call& call, const protocol::TransactionRequest& request);
// Returns the error for the client, and remembers a refusal that its retry overcomes.
protocol::KafkaError record_producer_response(const Call& call,
                                              const TransactionResponse& response);

void initialize_transactional_producer(const CallPointer& call,
                                       const protocol::InitProducerIdRequest& request);

}  // namespace vrlog::kafka
