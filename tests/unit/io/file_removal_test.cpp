#include "io/linux/file_removal.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "../temporary_directory.h"
#include "base/time.h"

namespace vrlog::io {
namespace {

namespace fs = std::filesystem;

std::size_t count_descriptors() {
  return std::distance(fs::directory_iterator("/proc/self/fd"), {});
}

constexpr std::int64_t kMiB = 1 << 20;
constexpr std::int64_t kAmpleSize = kMiB << 20;

TEST(FileRemoval, RateDrainsTheBacklogInTwoMinutes) {
  EXPECT_EQ(compute_truncation_rate({1, 2 * kMiB, 2 * kMiB}, kAmpleSize), 4 * kMiB);
  EXPECT_EQ(compute_truncation_rate({5, 1200 * kMiB, 1200 * kMiB}, kAmpleSize), 10 * kMiB);
  EXPECT_EQ(compute_truncation_rate({1, kMiB, 1200 * kMiB}, kAmpleSize), 10 * kMiB);
}

TEST(FileRemoval, RateRisesWithManyFilesOrLittleSpace) {
  EXPECT_GE(compute_truncation_rate({40, 80 * kMiB, 80 * kMiB}, kAmpleSize), 80 * kMiB);
  EXPECT_GE(compute_truncation_rate({5, 1200 * kMiB, 1200 * kMiB}, 1024 * kMiB), 1024 * kMiB);
}

TEST(FileRemoval, KeepsContentsThatAreStillReferencedAndClosesEveryFile) {
  constexpr std::size_t kFileSize = 8 << 20;
  const TemporaryDirectory directory(testing::TempDir());
  const std::vector paths{directory.get_path("linked"), directory.get_path("open"),
                          directory.get_path("unused")};
  for (const std::string& path : paths) std::ofstream(path) << std::string(kFileSize, 'x');
  fs::create_hard_link(paths[0], directory.get_path("backup"));
  std::ifstream reader(paths[1]);
  const std::size_t initial_count = count_descriptors();

  for (const std::string& path : paths) {
    EXPECT_TRUE(remove_path_gradually(path));
    EXPECT_EQ(remove_path_gradually(path).error().code, ErrorCode::kNotFound);
  }
  for (int attempt = 0; attempt < 6000 && count_descriptors() > initial_count; ++attempt) {
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_EQ(count_descriptors(), initial_count);
  EXPECT_EQ(fs::file_size(directory.get_path("backup")), kFileSize);
  EXPECT_EQ(reader.seekg(0, std::ios::end).tellg(), kFileSize);
}

}  // namespace
}  // namespace vrlog::io
