#pragma once

#include <cstdint>
#include <string_view>

#include "base/strong_integer.h"

namespace vrlog::kafka::protocol {

// A Kafka error code. It is no enum, because a broker may send codes that this build does not name.
using KafkaError = StrongInteger<struct KafkaErrorTag, std::int16_t>;

// Name, code, and whether stock clients retry the request.
#define VRLOG_KAFKA_ERRORS(ERROR)                      \
  ERROR(UnknownServerError, -1, false)                 \
  ERROR(NoError, 0, false)                             \
  ERROR(OffsetOutOfRange, 1, false)                    \
  ERROR(CorruptMessage, 2, true)                       \
  ERROR(UnknownTopicOrPartition, 3, true)              \
  ERROR(LeaderNotAvailable, 5, true)                   \
  ERROR(NotLeaderOrFollower, 6, true)                  \
  ERROR(RequestTimedOut, 7, true)                      \
  ERROR(MessageTooLarge, 10, false)                    \
  ERROR(OffsetMetadataTooLarge, 12, false)             \
  ERROR(CoordinatorLoadInProgress, 14, true)           \
  ERROR(CoordinatorNotAvailable, 15, true)             \
  ERROR(NotCoordinator, 16, true)                      \
  ERROR(InvalidTopic, 17, false)                       \
  ERROR(NotEnoughReplicas, 19, true)                   \
  ERROR(NotEnoughReplicasAfterAppend, 20, true)        \
  ERROR(InvalidRequiredAcks, 21, false)                \
  ERROR(IllegalGeneration, 22, false)                  \
  ERROR(InconsistentGroupProtocol, 23, false)          \
  ERROR(InvalidGroupId, 24, false)                     \
  ERROR(UnknownMemberId, 25, false)                    \
  ERROR(InvalidSessionTimeout, 26, false)              \
  ERROR(RebalanceInProgress, 27, false)                \
  ERROR(InvalidCommitOffsetSize, 28, false)            \
  ERROR(TopicAuthorizationFailed, 29, false)           \
  ERROR(GroupAuthorizationFailed, 30, false)           \
  ERROR(ClusterAuthorizationFailed, 31, false)         \
  ERROR(UnsupportedSaslMechanism, 33, false)           \
  ERROR(IllegalSaslState, 34, false)                   \
  ERROR(UnsupportedVersion, 35, false)                 \
  ERROR(TopicAlreadyExists, 36, false)                 \
  ERROR(InvalidPartitions, 37, false)                  \
  ERROR(InvalidReplicationFactor, 38, false)           \
  ERROR(InvalidReplicaAssignment, 39, false)           \
  ERROR(InvalidConfig, 40, false)                      \
  ERROR(InvalidRequest, 42, false)                     \
  ERROR(UnsupportedForMessageFormat, 43, false)        \
  ERROR(PolicyViolation, 44, false)                    \
  ERROR(OutOfOrderSequenceNumber, 45, false)           \
  ERROR(DuplicateSequenceNumber, 46, false)            \
  ERROR(InvalidProducerEpoch, 47, false)               \
  ERROR(InvalidTransactionState, 48, false)            \
  ERROR(InvalidProducerIdMapping, 49, false)           \
  ERROR(InvalidTransactionTimeout, 50, false)          \
  ERROR(ConcurrentTransactions, 51, true)              \
  ERROR(TransactionalIdAuthorizationFailed, 53, false) \
  ERROR(SecurityDisabled, 54, false)                   \
  ERROR(OperationNotAttempted, 55, false)              \
  ERROR(StorageError, 56, true)                        \
  ERROR(SaslAuthenticationFailed, 58, false)           \
  ERROR(UnknownProducerId, 59, false)                  \
  ERROR(NonEmptyGroup, 68, false)                      \
  ERROR(GroupIdNotFound, 69, false)                    \
  ERROR(FetchSessionIdNotFound, 70, true)              \
  ERROR(FencedLeaderEpoch, 74, true)                   \
  ERROR(UnknownLeaderEpoch, 75, true)                  \
  ERROR(UnsupportedCompressionType, 76, false)         \
  ERROR(OffsetNotAvailable, 78, true)                  \
  ERROR(MemberIdRequired, 79, false)                   \
  ERROR(PreferredLeaderNotAvailable, 80, true)         \
  ERROR(GroupMaxSizeReached, 81, false)                \
  ERROR(FencedInstanceId, 82, false)                   \
  ERROR(EligibleLeadersNotAvailable, 83, true)         \
  ERROR(ElectionNotNeeded, 84, true)                   \
  ERROR(GroupSubscribedToTopic, 86, false)             \
  ERROR(InvalidRecord, 87, false)                      \
  ERROR(UnstableOffsetCommit, 88, true)                \
  ERROR(ProducerFenced, 90, false)                     \
  ERROR(ResourceNotFound, 91, false)                   \
  ERROR(DuplicateResource, 92, false)                  \
  ERROR(UnacceptableCredential, 93, false)             \
  ERROR(UnknownTopicId, 100, true)                     \
  ERROR(TransactionalIdNotFound, 105, false)           \
  ERROR(MismatchedEndpointType, 114, false)            \
  ERROR(UnsupportedEndpointType, 115, false)           \
  ERROR(RebootstrapRequired, 129, false)

#define VRLOG_DECLARE_ERROR(name, code, is_retriable) inline constexpr KafkaError k##name{code};
VRLOG_KAFKA_ERRORS(VRLOG_DECLARE_ERROR)
#undef VRLOG_DECLARE_ERROR

// Returns a name such as "NotLeaderOrFollower", or "UnnamedError".
std::string_view get_error_name(KafkaError error);

bool is_retriable(KafkaError error);

}  // namespace vrlog::kafka::protocol
