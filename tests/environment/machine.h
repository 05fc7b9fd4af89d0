#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "environment/file_system.h"
#include "environment/machine_memory.h"
#include "environment/process.h"
#include "environment/scheduler.h"

namespace vrlog::environment {

class Fabric;

enum class DiskOperationKind : std::uint8_t {
  kRead,
  kWrite,
  kSyncData,
  kSetSize,
  kCreate,
  kRename,
  kRemove,
  kSyncDirectory,
};

struct DiskOperation {
  DiskOperationKind kind = DiskOperationKind::kRead;
  // For an open file, the path at the time of open_file.
  std::string_view path;
  std::uint64_t position = 0;
  std::size_t length = 0;
  // The data of a kWrite.
  Bytes bytes;
};

enum class DiskFault : std::uint8_t {
  kNone,
  // The operation fails with kIo. A write leaves its bytes unsynced.
  kError,
  kNoSpace,
  // A write reports success and changes nothing. Other operations are unaffected.
  kLostWrite,
  // A write reports success and goes to a random block of the same file instead.
  kMisdirectedWrite,
  // The process is killed before the operation.
  kKill,
  // The machine loses power before the operation, or during it if it is a write.
  kPowerLoss,
};

// May be changed at any time.
struct MachineOptions {
  // Of each start_write, of each DiskQueue job, and of each sync or synchronous write in a job.
  DelayDistribution disk_latency{.min = 100us, .max = 500us};
  // The time between two iterations of a busy event loop.
  DelayDistribution iteration_time{.min = 2us, .max = 30us};
  // These apply to each direction of the machine's link. A rate of 0 is unlimited.
  std::optional<DelayDistribution> link_delay;
  std::uint64_t link_bytes_per_second = 0;
  PowerLossMode power_loss_mode = PowerLossMode::kTearBytes;
  // What get_certificate_name returns at the other end of this machine's connections.
  std::optional<std::string> certificate_name;
};

// A host with one disk, one wall clock and any number of processes.
class Machine {
 public:
  using DiskHook = Function<DiskFault(const DiskOperation&)>;

  Machine(Scheduler& scheduler, Fabric& fabric, std::string host);

  const std::string& get_host() const { return host_; }
  MachineOptions& get_options() { return options_; }
  FileSystem& get_file_system() { return file_system_; }
  MachineMemory& get_memory() { return memory_; }
  Scheduler& get_scheduler() const { return scheduler_; }
  Fabric& get_fabric() const { return fabric_; }

  // Powers the machine on if necessary. The result is valid as long as the World.
  Process& start_process(std::size_t loop_count = 1);
  void kill_processes();
  // Kills all processes without closing their connections, clears the MachineMemory, and applies
  // power_loss_mode.
  void power_off();
  bool is_powered() const { return is_powered_; }

  MonotonicTime get_monotonic_time() const { return boot_origin_ + scheduler_.get_elapsed_time(); }
  WallTime get_wall_time() const;
  void shift_wall_clock(Duration offset) { wall_clock_offset_ += offset; }

  // No DiskQueue job or start_write takes effect within duration from now.
  void stall_disk(Duration duration) { stall_end_ = scheduler_.get_elapsed_time() + duration; }
  // hook observes each disk operation of each process before it runs, and chooses its fault.
  void set_disk_hook(DiskHook hook) { disk_hook_ = std::move(hook); }
  // Counts all disk operations except reads.
  std::uint64_t get_mutation_count() const { return mutation_count_; }
  // Lets mutation_count further mutations succeed and injects fault into the next one.
  // It replaces an earlier call; DiskFault::kNone cancels one.
  void inject_fault_after(std::uint64_t mutation_count, DiskFault fault);

  // The remaining functions serve the implementation of a process.
  Duration get_remaining_stall() const { return stall_end_ - scheduler_.get_elapsed_time(); }
  Duration generate_disk_latency();
  // Queues size bytes on one direction of the link, and returns the time that they spend there.
  Duration generate_link_latency(std::size_t size, bool is_outgoing);
  DiskFault choose_disk_fault(const DiskOperation& operation);
  // Like power_off, but the processes' objects are destroyed by a later event.
  void interrupt_power();
  // The last process that locked each directory, by inode number.
  std::map<std::uint64_t, const Process*>& get_lock_owners() { return lock_owners_; }

 private:
  Scheduler& scheduler_;
  Fabric& fabric_;
  std::string host_;
  MachineOptions options_;
  FileSystem file_system_;
  MachineMemory memory_;
  bool is_powered_ = true;
  MonotonicTime boot_origin_;
  Duration wall_clock_offset_{};
  Duration stall_end_{};
  // When each direction of the link has sent its queue.
  Duration outgoing_queue_end_{};
  Duration incoming_queue_end_{};
  DiskHook disk_hook_;
  std::uint64_t mutation_count_ = 0;
  std::uint64_t faulty_mutation_index_ = 0;
  DiskFault injected_fault_ = DiskFault::kNone;
  std::map<std::uint64_t, const Process*> lock_owners_;
  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace vrlog::environment
