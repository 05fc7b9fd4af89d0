#pragma once

#include "cli/kafka/coordinator.h"

namespace vrlog::cli {

// Retries. Gives each commit of topic the leader epoch of the record before its offset, or of the
// first retained one. A consumer that starts there then notices if the topic has been replaced.
Result<> add_leader_epochs(KafkaClient& client,
                           protocol::TopicPartitions<protocol::OffsetCommitPartition>& topic);

// Like call_coordinator, but splits a request that is too large for the coordinator. After an
// error, some of its offsets may therefore be committed.
Result<> commit_in_parts(
    KafkaClient& client, protocol::OffsetCommitRequest request,
    absl::FunctionRef<protocol::KafkaError(const protocol::OffsetCommitResponse&)> get_error);

}  // namespace vrlog::cli
