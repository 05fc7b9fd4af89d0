#pragma once

#include <boost/describe/enum.hpp>

#include <cstdint>

#include "base/ids.h"
#include "format/features.h"

namespace vrlog::partition {

// The result of validating a batch or of a request. Each value is the Kafka error code.
enum class Status : std::int16_t {
  kOk = 0,
  kOffsetOutOfRange = 1,
  kCorruptMessage = 2,
  // NOT_LEADER_OR_FOLLOWER. The batch is not stored, and the producer must send it again.
  kRetry = 6,
  kMessageTooLarge = 10,
  // NOT_ENOUGH_REPLICAS, on which clients retry on the same connection. See ConnectionFence.
  kUnprovenConnection = 19,
  // The topic's format version lacks the operation.
  kUnsupportedVersion = 35,
  kInvalidRequest = 42,
  // POLICY_VIOLATION.
  kSealed = 44,
  kOutOfOrderSequence = 45,
  kInvalidProducerEpoch = 47,
  kInvalidTransactionState = 48,
  // Retriable: the disk is full, or the records are damaged and not repaired yet.
  kStorageError = 56,
  kUnsupportedCompression = 76,
  kInvalidRecord = 87,
};
BOOST_DESCRIBE_ENUM(Status, kOk, kOffsetOutOfRange, kCorruptMessage, kRetry, kMessageTooLarge,
                    kInvalidRequest, kSealed, kOutOfOrderSequence, kInvalidProducerEpoch,
                    kStorageError, kUnsupportedCompression, kInvalidRecord, kUnsupportedVersion,
                    kUnprovenConnection, kInvalidTransactionState)

constexpr FormatVersion get_first_version(Status status) {
  if (status == Status::kUnprovenConnection || status == Status::kInvalidTransactionState)
    return get_first_version(Feature::kTransactions);
  return FormatVersion(status == Status::kUnsupportedVersion ? 2 : 1);
}

}  // namespace vrlog::partition
