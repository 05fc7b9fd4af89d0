#include "io/linux/process_limits.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <thread>

#include "../temporary_directory.h"

namespace vrlog::io {
namespace {

struct CgroupFiles : testing::Test {
  void write_file(const std::string& name, std::string_view content) const {
    std::filesystem::create_directories((root / name).parent_path());
    std::ofstream(root / name) << content;
  }

  std::optional<double> find_quota() const { return find_cpu_quota(root / "membership", root); }

  TemporaryDirectory directory;
  std::filesystem::path root = directory.get_path();
};

using CpuQuota = CgroupFiles;
using MemoryLimit = CgroupFiles;

TEST_F(CpuQuota, IsTheLowestOfAVersion2CgroupAndItsAncestors) {
  EXPECT_EQ(find_quota(), std::nullopt);
  write_file("membership", "0::/system.slice/vrlog.service\n");
  write_file("system.slice/vrlog.service/cpu.max", "max 100000\n");
  EXPECT_EQ(find_quota(), std::nullopt);
  write_file("system.slice/vrlog.service/cpu.max", "400000 100000\n");
  EXPECT_EQ(find_quota(), 4);
  write_file("cpu.max", "125000 50000\n");
  EXPECT_EQ(find_quota(), 2.5);
}

TEST_F(CpuQuota, ComesFromTheCpuControllerOfVersion1) {
  write_file("membership", "5:cpuset:/other\n4:cpu,cpuacct:/a:b\n");
  write_file("cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write_file("cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(find_quota(), std::nullopt);
  write_file("cpu,cpuacct/a:b/cpu.cfs_quota_us", "300000\n");
  write_file("cpu,cpuacct/a:b/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(find_quota(), 3);
}

TEST_F(MemoryLimit, IsTheLowestOfBothVersions) {
  write_file("membership", "7:memory:/pod\n0::/system.slice/vrlog.service\n");
  write_file("system.slice/vrlog.service/memory.max", "max\n");
  EXPECT_EQ(find_memory_limit(root / "membership", root), std::nullopt);
  write_file("system.slice/memory.max", "3000\n");
  EXPECT_EQ(find_memory_limit(root / "membership", root), 3000);
  write_file("system.slice/vrlog.service/memory.high", "2000\n");
  EXPECT_EQ(find_memory_limit(root / "membership", root), 2000);
  write_file("memory/pod/memory.limit_in_bytes", "1000\n");
  EXPECT_EQ(find_memory_limit(root / "membership", root), 1000);
}

TEST(UsableCores, FollowTheAffinity) {
  const std::jthread thread([] {
    cpu_set_t cpus{};
    CPU_SET(::sched_getcpu(), &cpus);
    ASSERT_EQ(::sched_setaffinity(0, sizeof(cpus), &cpus), 0);
    EXPECT_EQ(count_usable_cores(), 1);
  });
}

}  // namespace
}  // namespace vrlog::io
