#pragma once

#include <boost/describe/enum.hpp>

#include <string_view>

#include "base/result.h"

// The codes that accompany messages from Feature::kFailureCodes on, and the only code that reads
// the text of a message instead. While a format below that is supported, the messages that it
// matches must keep their text.
namespace vrlog {

BOOST_DESCRIBE_ENUM(ErrorCause, kNone, kStoredFile, kDamagedRecords, kNoReplica, kTopicId,
                    kTopicName, kPartitionCount, kAssignments, kEndedProcess)

// Why a replica does not vote, as far as another component acts on it.
enum class ReplicaProblem : std::uint8_t {
  // No problem, or one that is only reported.
  kOther,
  // It has lost its member, or has none yet, and no primary refills it.
  kNeedsPrimary,
  // Its durable record or checkpoint is lost.
  kUnusable,
  kForked,
  // Its WAL has lost writes that no member supplies.
  kLostWrites,
  // It waits for an absent member, and `vrlog node attest-disk` on its node would end that.
  kAwaitsAttestation,
};
BOOST_DESCRIBE_ENUM(ReplicaProblem, kOther, kNeedsPrimary, kUnusable, kForked, kLostWrites,
                    kAwaitsAttestation)

}  // namespace vrlog

namespace vrlog::format {

// These three derive a code from a message that has arrived without one: from release 1.5.0, or in
// one of its formats.
ErrorCause decode_legacy_cause(std::string_view message);
ReplicaProblem decode_legacy_problem(std::string_view reason);
// reason is that of a whole group in `cluster status`.
bool is_legacy_fork_reason(std::string_view reason);

}  // namespace vrlog::format
