#include "io/linux/tmpfs_memory.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "../temporary_directory.h"

namespace vrlog::io {
namespace {

class TmpfsMemoryTest : public testing::Test {
 protected:
  std::uint64_t exchange_first_word(const std::string& owner_directory, std::uint64_t value,
                                    std::uint32_t region_index = 0) {
    const auto region = memory.open_region(owner_directory, region_index).value();
    return std::exchange(region->map_words(1).value()[0], value);
  }

  std::vector<std::filesystem::path> list_files() const {
    return {std::filesystem::directory_iterator(directory), {}};
  }

  TemporaryDirectory parent{"/dev/shm"};
  TemporaryDirectory owner;
  std::string directory = parent.get_path("regions");
  TmpfsMemory memory{directory};
};

TEST_F(TmpfsMemoryTest, KeepsEachRegionUnderAnySpellingOfItsOwner) {
  EXPECT_EQ(exchange_first_word(owner.get_path(), 7), 0);
  EXPECT_EQ(exchange_first_word(owner.get_path(), 8, 1), 0);
  EXPECT_EQ(exchange_first_word(parent.get_path(), 9), 0);
  EXPECT_EQ(exchange_first_word(owner.get_path("."), 0), 7);
}

TEST_F(TmpfsMemoryTest, GrowthKeepsTheWords) {
  exchange_first_word(owner.get_path(), 7);
  const auto region = memory.open_region(owner.get_path(), 0).value();
  EXPECT_EQ(region->map_words(10'000).value()[9'999], 0);
  EXPECT_EQ(region->map_words(1).value().size(), 10'000);
  EXPECT_EQ(region->map_words(1).value()[0], 7);
}

TEST_F(TmpfsMemoryTest, ClearsAFileOfAnotherKernelBoot) {
  exchange_first_word(owner.get_path(), 7);
  std::fstream(list_files().at(0)) << "other";
  EXPECT_EQ(exchange_first_word(owner.get_path(), 0), 0);
}

TEST_F(TmpfsMemoryTest, DeletesTheFilesOfDeletedOwners) {
  for (int count = 0; count < 5; ++count) exchange_first_word(TemporaryDirectory().get_path(), 1);
  EXPECT_EQ(list_files().size(), 1);
}

TEST_F(TmpfsMemoryTest, RefusesARegionThatIsOpen) {
  const auto region = memory.open_region(owner.get_path(), 0).value();
  EXPECT_FALSE(memory.open_region(owner.get_path(), 0));
}

TEST_F(TmpfsMemoryTest, WaitsForTheLockOfAnExitingProcess) {
  exchange_first_word(owner.get_path(), 7);
  auto region = memory.open_region(owner.get_path(), 0).value();
  const std::jthread exiting_process([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    region.reset();
  });
  EXPECT_EQ(exchange_first_word(owner.get_path(), 0), 7);
}

TEST_F(TmpfsMemoryTest, RefusesADirectoryThatOthersCanWriteTo) {
  std::filesystem::create_directory(directory);
  std::filesystem::permissions(directory, std::filesystem::perms::all);
  const auto region = memory.open_region(owner.get_path(), 0);
  ASSERT_FALSE(region);
  EXPECT_EQ(region.error().code, ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace vrlog::io
