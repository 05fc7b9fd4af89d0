#include <future>

#include "io/linux/linux_file.h"
#include "loop_fixture.h"

namespace vrlog::io {
namespace {

using testing::ElementsAre;

TEST(LinuxDisk, ReportsTypedErrorsAndExcludesSecondLock) {
  const TemporaryDirectory directory;
  Disk& disk = get_linux_disk();
  EXPECT_EQ(disk.open_file(directory.get_path("b"), {}).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(disk.list_directory(directory.get_path("b")).error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(disk.create_directory(directory.get_path("b")));
  ASSERT_TRUE(disk.create_directory(directory.get_path("a")));
  EXPECT_EQ(disk.create_directory(directory.get_path("a")).error().code, ErrorCode::kAlreadyExists);
  EXPECT_THAT(disk.list_directory(directory.get_path()).value(), ElementsAre("a", "b"));

  auto lock = disk.lock_directory(directory.get_path()).value();
  EXPECT_EQ(disk.lock_directory(directory.get_path()).error().code, ErrorCode::kUnavailable);
  lock.reset();
  EXPECT_TRUE(disk.lock_directory(directory.get_path()));
}

TEST(LinuxDisk, DirectWriterWaitsForEarlierAsynchronousWriter) {
  const TemporaryDirectory directory;
  const auto open_for_writing = [&] {
    const OpenOptions options{.is_writable = true, .should_create = true, .is_direct = true};
    return get_linux_disk().open_file(directory.get_path("wal"), options);
  };
  std::unique_ptr<File> earlier = open_for_writing().value();
  ASSERT_TRUE(dynamic_cast<LinuxFile&>(*earlier).lock_until_writes_end());
  EXPECT_TRUE(get_linux_disk().open_file(directory.get_path("wal"), {.is_direct = true}));
  auto later = std::async(std::launch::async, open_for_writing);
  EXPECT_EQ(later.wait_for(50ms), std::future_status::timeout);
  earlier.reset();
  EXPECT_TRUE(later.get());
}

TEST(LinuxDisk, IdentitySurvivesRenameButNotCopy) {
  const TemporaryDirectory directory;
  Disk& disk = get_linux_disk();
  const auto get_identity = [&](const std::string& name) {
    const auto file = disk.open_file(directory.get_path(name), {.should_create = true}).value();
    return file->get_identity().value();
  };
  const FileIdentity expected = get_identity("original");
  std::filesystem::copy(directory.get_path("original"), directory.get_path("copy"));
  ASSERT_TRUE(disk.rename_path(directory.get_path("original"), directory.get_path("renamed")));
  EXPECT_EQ(get_identity("renamed"), expected);
  EXPECT_NE(get_identity("copy"), expected);
}

}  // namespace
}  // namespace vrlog::io
