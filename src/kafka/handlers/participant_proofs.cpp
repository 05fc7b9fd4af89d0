#include "kafka/handlers/participant_proofs.h"

#include "kafka/connection/fence_probe.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

Checksum identify_participant(GroupId participant, const ProducerQuery& query) {
  return kafka::identify_participant(participant, query.producer.producer_id, query.producer.epoch);
}

// on_version gets FenceStatus::version, or 0 after a failure.
void probe_participant(const Call& call, const ProducerQuery& query, GroupId participant,
                       Function<void(std::uint64_t)> on_version) {
  if (participant.topic != kConsumerGroupTopic) {
    return probe_fence(
        call.context.router, query.transactional_id, query.sender.connection_nonce,
        {participant, query.producer.producer_id, query.producer.epoch},
        [on_version = std::move(on_version)](std::optional<FenceStatus> status) mutable {
          on_version(status.value_or(FenceStatus{}).version);
        });
  }
  // No group has an empty ID, so a commit that passes the fence gets ILLEGAL_GENERATION.
  TransactionalCommitQuery probe{query};
  probe.sender.proven_version = 0;
  probe.commit.generation = 0;
  query_partition(
      call, participant, {}, std::move(probe),
      [on_version = std::move(on_version)](const TransactionResponse& response) mutable {
        on_version(response.fence_version);
      });
}

// Omits the brokers whose link to the primary of any coordinator partition may have failed, so the
// result is the same for every key. Only for a replica does every node learn of that failure.
std::vector<BrokerInfo> list_forwarding_brokers(ServerContext& context) {
  std::vector<BrokerInfo> brokers = context.backend.list_brokers();
  const std::uint32_t partition_count = context.backend.get_coordinator_partition_count();
  for (std::uint32_t index = 0; index < partition_count; ++index) {
    const PartitionInfo info = context.backend.describe_partition({kConsumerGroupTopic, index});
    if (std::ranges::count(info.in_sync_replicas, info.leader) == 0) continue;
    std::erase_if(brokers, [&](const BrokerInfo& broker) {
      if (broker.node == context.options.node_id &&
          context.migration.get_avoided_nodes().contains(info.leader))
        return true;
      return std::ranges::count(info.replicas, broker.node) > 0 &&
             std::ranges::count(info.in_sync_replicas, broker.node) == 0;
    });
  }
  return brokers;
}

}  // namespace

NodeId choose_coordinator(const Call& call, GroupId partition) {
  ServerContext& context = call.context;
  const NodeId leader =
      context.migration.choose_leader(context.backend.describe_partition(partition));
  // Without a primary, the client must get an error that it retries.
  if (!is_kafka_python_producer(call.frame.client_id) || !context.backend.find_broker(leader))
    return leader;
  const std::vector<BrokerInfo> brokers = list_forwarding_brokers(context);
  return brokers.empty() ? leader
                         : context.migration.choose_single_leader(brokers, call.frame.client_id);
}

void prove_participants(const CallPointer& call, const AddParticipantsQuery& query,
                        KafkaError error, Task send_response) {
  if (error != kNoError || query.participants.empty() ||
      (call->get_connection().get_hints().has_software_name() &&
       !is_kafka_python_producer(call->frame.client_id)))
    return send_response();
  struct Progress {
    std::size_t pending_count;
    Task send_response;
  };
  const auto progress =
      std::make_shared<Progress>(query.participants.size(), std::move(send_response));
  for (const GroupId participant : query.participants) {
    const Checksum key = identify_participant(participant, query);
    probe_participant(*call, query, participant, [call, key, progress](std::uint64_t version) {
      if (!call->is_active()) return;
      if (version != 0)
        call->get_connection().get_session().retry_proofs.record_participant(key, version);
      if (--progress->pending_count == 0) progress->send_response();
    });
  }
}

void apply_participant_proof(const Call& call, GroupId participant, ProducerQuery& query) {
  RetryProofs& proofs = call.get_connection().get_session().retry_proofs;
  query.sender.proven_version = std::max(
      query.sender.proven_version, proofs.take_version(identify_participant(participant, query)));
}

}  // namespace vrlog::kafka
