#include "node/assignment/group_types.h"

#include "partition/partition.h"
#include "partition/requests.h"

namespace vrlog::node {

Result<std::unique_ptr<vsr::StateMachine>> ControlGroupType::create_machine(
    const replica::MachineArguments& arguments) const {
  return node_.get_agent().create_state_machine(arguments.host);
}

Result<std::unique_ptr<vsr::StateMachine>> CoordinatorGroupType::create_machine(
    const replica::MachineArguments& arguments) const {
  return kafka::create_coordinator(loop_, arguments.host, router_,
                                   std::bind_front(get_topic_status_, arguments.group),
                                   is_partition_sealed_);
}

Result<std::unique_ptr<vsr::StateMachine>> PartitionGroupType::create_machine(
    const replica::MachineArguments& arguments) const {
  auto partition =
      partition::create_partition(arguments.group, arguments.segment_directory, arguments.host,
                                  arguments.segment_cache, arguments.clock);
  if (arguments.has_segments) TRY(partition->open_segments());
  if (arguments.checkpoint) partition->set_carried_runs(arguments.checkpoint->runs);
  return partition;
}

void PartitionGroupType::close_machine(vsr::StateMachine& machine, Task on_closed) const {
  dynamic_cast<partition::Partition&>(machine).close_segments(std::move(on_closed));
}

bool PartitionGroupType::is_read(const vsr::Request& request) const {
  return partition::Operation{request.operation} == partition::Operation::kFetch;
}

Buffer PartitionGroupType::get_entry_batches(const format::Entry& entry) const {
  return partition::get_entry_batches(entry);
}

Offset PartitionGroupType::get_low_watermark(const vsr::StateMachine& machine) const {
  return dynamic_cast<const partition::Partition&>(machine).get_offset_range().start;
}

}  // namespace vrlog::node
