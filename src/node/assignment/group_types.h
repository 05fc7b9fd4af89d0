#pragma once

#include <functional>

#include "kafka/coordinator/coordinator.h"
#include "node/node_services.h"
#include "replica/group_type.h"

namespace vrlog::node {

class ControlGroupType final : public replica::GroupType {
 public:
  explicit ControlGroupType(NodeServices& node) : node_(node) {}

  Result<std::unique_ptr<vsr::StateMachine>> create_machine(
      const replica::MachineArguments& arguments) const override;

 private:
  NodeServices& node_;
};

// The partitions of kConsumerGroupTopic.
class CoordinatorGroupType final : public replica::GroupType {
 public:
  // Returns the status of a topic as the coordinator of a group must see it.
  using StatusLookup = std::function<kafka::TopicStatus(GroupId, TopicId)>;

  CoordinatorGroupType(io::EventLoop& loop, vsr::RequestRouter& router,
                       StatusLookup get_topic_status,
                       std::function<bool(GroupId)> is_partition_sealed)
      : loop_(loop),
        router_(router),
        get_topic_status_(std::move(get_topic_status)),
        is_partition_sealed_(std::move(is_partition_sealed)) {}

  Result<std::unique_ptr<vsr::StateMachine>> create_machine(
      const replica::MachineArguments& arguments) const override;

 private:
  io::EventLoop& loop_;
  vsr::RequestRouter& router_;
  StatusLookup get_topic_status_;
  std::function<bool(GroupId)> is_partition_sealed_;
};

// The partitions of users' topics. Their state machines are partition::Partition objects.
class PartitionGroupType final : public replica::GroupType {
 public:
  Result<std::unique_ptr<vsr::StateMachine>> create_machine(
      const replica::MachineArguments& arguments) const override;
  void close_machine(vsr::StateMachine& machine, Task on_closed) const override;
  bool has_records() const override { return true; }
  bool is_read(const vsr::Request& request) const override;
  Buffer get_entry_batches(const format::Entry& entry) const override;
  Offset get_low_watermark(const vsr::StateMachine& machine) const override;
};

}  // namespace vrlog::node
