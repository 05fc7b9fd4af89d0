#include <gmock/gmock.h>

#include "environment/world.h"

namespace vrlog::environment {
namespace {

struct DiskFixture {
  explicit DiskFixture(std::uint64_t seed = 1) : world(seed) {}

  std::shared_ptr<io::File> create_file(const std::string& path, bool is_synchronous = false) {
    auto file = disk.open_file(
        path, {.is_writable = true, .should_create = true, .is_synchronous = is_synchronous});
    EXPECT_TRUE(disk.sync_directory("/"));
    return std::move(file).value();
  }

  std::string read_text(const std::string& path) const {
    return std::string(to_string_view(files.read_file(path)));
  }

  World world;
  Machine& machine = world.add_machine("a");
  FileSystem& files = machine.get_file_system();
  Process& process = machine.start_process();
  io::Disk& disk = process.get_loop().get_disk();
};

struct DiskTest : testing::Test, DiskFixture {};

TEST_F(DiskTest, KillKeepsUnsyncedWritesAndPowerLossDropsThem) {
  machine.get_options().power_loss_mode = PowerLossMode::kDropAll;
  const auto file = create_file("/file");
  ASSERT_TRUE(file->write_at(0, to_bytes("synced")));
  ASSERT_TRUE(file->sync_data());
  ASSERT_TRUE(file->write_at(0, to_bytes("unsynced")));
  ASSERT_TRUE(disk.rename_path("/file", "/renamed"));
  process.kill_process();
  EXPECT_FALSE(file->write_at(0, to_bytes("late")));
  EXPECT_EQ(read_text("/renamed"), "unsynced");
  machine.power_off();
  EXPECT_THAT(files.list_files(), testing::ElementsAre("/file"));
  EXPECT_EQ(read_text("/file"), "synced");
}

TEST(PowerLoss, RenameBetweenDirectoriesNeedsASyncOfTheTarget) {
  const auto rename_and_lose_power = [](const std::string& synced_path) {
    DiskFixture fixture;
    fixture.machine.get_options().power_loss_mode = PowerLossMode::kDropAll;
    fixture.files.create_directories("/target");
    fixture.create_file("/file");
    EXPECT_TRUE(fixture.disk.rename_path("/file", "/target/file"));
    EXPECT_TRUE(fixture.disk.sync_directory(synced_path));
    fixture.machine.power_off();
    return fixture.files.list_files();
  };
  EXPECT_THAT(rename_and_lose_power("/"), testing::ElementsAre("/file"));
  EXPECT_THAT(rename_and_lose_power("/target"), testing::ElementsAre("/target/file"));
}

TEST(PowerLoss, DropsKeepsReordersAndTearsAnInFlightWrite) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    DiskFixture fixture(seed);
    const auto file = fixture.create_file("/file", true);
    ASSERT_TRUE(file->write_at(0, to_bytes(std::string(8192, 'o'))));
    fixture.process.get_loop().start_write(
        file, 0, Buffer::copy_from(to_bytes(std::string(4096, 'n'))), [](Result<>) { FAIL(); });
    fixture.machine.power_off();
    const std::string text = fixture.read_text("/file");
    EXPECT_EQ(text.substr(4096), std::string(4096, 'o'));
    const auto new_size = std::ranges::count(text, 'n');
    if (new_size == 0) outcomes.insert("dropped");
    if (new_size == 4096) outcomes.insert("kept");
    if (new_size % kSectorSize != 0) outcomes.insert("torn");
    if (text[0] == 'o' && text[4095] == 'n') outcomes.insert("reordered");
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("dropped", "kept", "reordered", "torn"));
}

TEST(PowerLoss, KeepsASynchronousWriteOverAnEarlierUnsyncedWrite) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    DiskFixture fixture(seed);
    ASSERT_TRUE(fixture.create_file("/file")->write_at(0, to_bytes("old")));
    ASSERT_TRUE(fixture.create_file("/file", true)->write_at(0, to_bytes("new")));
    fixture.machine.power_off();
    EXPECT_EQ(fixture.read_text("/file"), "new");
  }
}

TEST_F(DiskTest, CrashesAtTheChosenMutationInsideAJob) {
  const auto file = create_file("/file", true);
  const auto queue = process.get_loop().create_disk_queue(io::DiskPriority::kAgreement);
  machine.inject_fault_after(2, DiskFault::kKill);
  queue->submit_job(
      [&](io::Disk&) -> Result<> {
        for (std::uint64_t index = 0; index < 5; ++index) TRY(file->write_at(index, to_bytes("x")));
        return {};
      },
      [](Result<>) { FAIL(); });
  world.run_for(1s);
  EXPECT_FALSE(process.is_alive());
  EXPECT_EQ(read_text("/file"), "xx");
}

TEST_F(DiskTest, StallDelaysAWrite) {
  bool is_written = false;
  machine.stall_disk(3s);
  process.get_loop().start_write(create_file("/file"), 0, Buffer::copy_from(to_bytes("x")),
                                 [&](Result<> result) { is_written = result.has_value(); });
  ASSERT_TRUE(world.run_until([&] { return is_written; }));
  EXPECT_GE(world.get_elapsed_time(), 3s);
}

TEST_F(DiskTest, RemovalFreesSpaceOnAFullDisk) {
  files.set_capacity(4);
  ASSERT_TRUE(create_file("/first")->write_at(0, to_bytes("1234")));
  const auto file = create_file("/second");
  EXPECT_EQ(file->write_at(0, to_bytes("5")).error().code, ErrorCode::kNoSpace);
  ASSERT_TRUE(disk.remove_path("/first"));
  EXPECT_TRUE(file->write_at(0, to_bytes("5")));
}

TEST_F(DiskTest, WritingAnUnreadableSectorRepairsIt) {
  const auto file = create_file("/file");
  std::array<std::uint8_t, 4> output{};
  ASSERT_TRUE(file->write_at(0, to_bytes("data")));
  files.mark_unreadable("/file", 2);
  EXPECT_FALSE(file->read_at(0, output));
  ASSERT_TRUE(file->write_at(0, to_bytes("data")));
  EXPECT_EQ(file->read_at(0, output), 4U);
}

TEST_F(DiskTest, OnlyBlockLevelRestoreKeepsFileIdentity) {
  ASSERT_TRUE(create_file("/file")->write_at(0, to_bytes("a")));
  const io::FileIdentity identity = create_file("/file")->get_identity().value();
  const Checksum checksum = files.compute_content_checksum();
  const DiskImage image = files.capture_image();
  for (const RestoreLevel level : {RestoreLevel::kFile, RestoreLevel::kBlock}) {
    files.flip_bit("/file", 0, 1);
    EXPECT_EQ(read_text("/file"), "c");
    EXPECT_NE(files.compute_content_checksum(), checksum);
    files.restore_image(image, level);
    EXPECT_EQ(files.compute_content_checksum(), checksum);
    EXPECT_EQ(create_file("/file")->get_identity() == identity, level == RestoreLevel::kBlock);
  }
}

TEST_F(DiskTest, DeathReleasesADirectoryLock) {
  const auto lock = disk.lock_directory("/");
  io::Disk& other_disk = machine.start_process().get_loop().get_disk();
  EXPECT_FALSE(other_disk.lock_directory("/"));
  process.kill_process();
  EXPECT_TRUE(other_disk.lock_directory("/"));
}

TEST_F(DiskTest, UnalignedDirectWriteAborts) {
  const auto file =
      disk.open_file("/file", {.is_writable = true, .should_create = true, .is_direct = true});
  EXPECT_DEATH((void)file.value()->write_at(0, to_bytes("x")), "unaligned direct I/O");
}

}  // namespace
}  // namespace vrlog::environment
