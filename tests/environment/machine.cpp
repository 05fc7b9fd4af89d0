#include "environment/machine.h"

#include "environment/fabric.h"

namespace vrlog::environment {
namespace {

constexpr WallTime kInitialWallTime{1'800'000'000'000ms};

// Monotonic times of different machines or boots are not comparable.
MonotonicTime generate_boot_origin(Random& random) {
  return MonotonicTime(random.generate_duration(1h, 1000h));
}

}  // namespace

Machine::Machine(Scheduler& scheduler, Fabric& fabric, std::string host)
    : scheduler_(scheduler),
      fabric_(fabric),
      host_(std::move(host)),
      file_system_(scheduler.get_random()),
      boot_origin_(generate_boot_origin(scheduler.get_random())) {}

Process& Machine::start_process(std::size_t loop_count) {
  if (!is_powered_) boot_origin_ = generate_boot_origin(scheduler_.get_random());
  is_powered_ = true;
  return *processes_.emplace_back(std::make_unique<Process>(*this, loop_count));
}

void Machine::kill_processes() {
  for (const auto& process : processes_) process->kill_process();
}

void Machine::interrupt_power() {
  if (!std::exchange(is_powered_, false)) return;
  for (const auto& process : processes_) process->interrupt_process();
  fabric_.discard_segments_from(*this);
  memory_.clear_regions();
  file_system_.lose_power(options_.power_loss_mode);
}

void Machine::power_off() {
  interrupt_power();
  kill_processes();
}

WallTime Machine::get_wall_time() const {
  return std::chrono::floor<WallTime::duration>(kInitialWallTime + wall_clock_offset_ +
                                                scheduler_.get_elapsed_time());
}

void Machine::inject_fault_after(std::uint64_t mutation_count, DiskFault fault) {
  faulty_mutation_index_ = mutation_count_ + mutation_count;
  injected_fault_ = fault;
}

Duration Machine::generate_disk_latency() {
  return scheduler_.get_random().generate_delay(options_.disk_latency);
}

Duration Machine::generate_link_latency(std::size_t size, bool is_outgoing) {
  constexpr std::size_t kPacketSize = 1460;
  Duration delay{};
  for (std::size_t start = 0; options_.link_delay && start <= size; start += kPacketSize)
    delay = std::max(delay, scheduler_.get_random().generate_delay(*options_.link_delay));
  if (options_.link_bytes_per_second == 0) return delay;
  const Duration now = scheduler_.get_elapsed_time();
  Duration& queue_end = is_outgoing ? outgoing_queue_end_ : incoming_queue_end_;
  queue_end = std::max(queue_end, now) +
              Duration(Duration(1s).count() * size / options_.link_bytes_per_second);
  return queue_end - now + delay;
}

DiskFault Machine::choose_disk_fault(const DiskOperation& operation) {
  const DiskFault fault = disk_hook_ ? disk_hook_(operation) : DiskFault::kNone;
  if (operation.kind == DiskOperationKind::kRead) return fault;
  const bool is_faulty = mutation_count_++ == faulty_mutation_index_;
  const bool is_silent =
      injected_fault_ == DiskFault::kLostWrite || injected_fault_ == DiskFault::kMisdirectedWrite;
  // A silent fault must not turn an operation that disk_hook_ fails into a success.
  if (is_silent && fault != DiskFault::kNone) return fault;
  return is_faulty && injected_fault_ != DiskFault::kNone ? injected_fault_ : fault;
}

}  // namespace vrlog::environment
