#pragma once

#include <memory>

#include "io/clock.h"
#include "vsr/state_machine.h"

namespace vrlog::kafka {

// Well below the size of the largest snapshot.
inline constexpr std::size_t kMaxCoordinatorSize = std::size_t{1} << 30U;

// What the coordinator's node knows of a topic. An ID that is newer than its metadata is kLive.
enum class TopicStatus : std::uint8_t { kLive, kDeleted, kRemoved };

// Returns the state machine of one partition of kConsumerGroupTopic: the members, generations and
// committed offsets of the consumer groups that hash to it, and the transactions of the
// transactional IDs that do. clock, host and router must outlive it. Once the groups have max_size
// bytes, it admits no further groups or partitions.
std::unique_ptr<vsr::StateMachine> create_coordinator(
    const io::Clock& clock, vsr::StateMachineHost& host, vsr::RequestRouter& router,
    Function<TopicStatus(TopicId)> get_topic_status, Function<bool(GroupId)> is_partition_sealed,
    std::size_t max_size = kMaxCoordinatorSize);

}  // namespace vrlog::kafka
