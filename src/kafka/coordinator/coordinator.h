#pragma once

#include <memory>

#include "io/clock.h"
#include "vsr/state_machine.h"

namespace vrlog::kafka {

// Returns the state machine of one partition of kConsumerGroupTopic: the members, generations and
// committed offsets of the consumer groups that hash to it. clock and host must outlive it.
std::unique_ptr<vsr::StateMachine> create_coordinator(const io::Clock& clock,
                                                      vsr::StateMachineHost& host,
                                                      Function<bool(TopicId)> is_topic_deleted);

}  // namespace vrlog::kafka
