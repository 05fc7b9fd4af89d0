#pragma once

#include <gmock/gmock.h>

#include "environment/world.h"
#include "test_host.h"

namespace vrlog::storage {

inline constexpr std::string_view kWalPath = "/data/shard-0/wal";
inline constexpr std::string_view kWalEndPath = "/data/shard-0/end-position";

// Checks a boot against every completion before it: a promised entry is returned, or its loss is
// reported. Without is_damage_allowed, nothing may be reported either.
void verify_promises(const RecoveredShard& shard, const ExpectedReplicas& expected,
                     bool is_damage_allowed);

// A TestHost on a simulated machine.
class TestNode {
 public:
  explicit TestNode(std::uint64_t seed = 1);

  // Starts a new process, after killing any previous one.
  Result<> boot_node();
  // Boots, and creates groups 0 to group_count - 1.
  void create_groups(std::uint32_t group_count);
  // Cuts the power and boots.
  void restart_node();
  void close_store();
  void wait_until_idle();
  // Appends one entry to each group in a single write, and returns the file position of the write.
  std::uint64_t write_entries(std::initializer_list<std::uint32_t> partitions,
                              std::size_t body_size = 100);
  void damage_block(std::string_view path, std::uint64_t position);

  environment::FileSystem& get_files() { return machine.get_file_system(); }
  // What the last boot found.
  const RecoveredReplica& get_recovered(std::uint32_t partition) const;
  const format::LogDamage& get_damage(std::uint32_t partition) const;
  std::vector<std::uint64_t> get_recovered_ops(std::uint32_t partition) const;

  environment::World world;
  environment::Machine& machine;
  environment::Process* process = nullptr;
  DirectoryOptions options;
  // The initial TestHost::version of each boot.
  FormatVersion version = format::kFormat1;
  ExpectedReplicas expected;
  DataDirectory directory;
  std::unique_ptr<TestHost> host;
};

}  // namespace vrlog::storage
