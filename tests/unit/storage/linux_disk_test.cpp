#include <filesystem>

#include "../temporary_directory.h"
#include "io/linux/linux_event_loop.h"
#include "test_node.h"

namespace vrlog::storage {
namespace {

class LinuxDiskTest : public testing::Test {
 protected:
  LinuxDiskTest() {
    options.path = root.get_path("data");
    options.storage = {.wal_size = 1 << 20, .min_available_bytes = 0, .reserve_file_size = 4096};
    std::filesystem::create_directory(options.path);
  }

  ~LinuxDiskTest() override {
    host.reset();
    loop.reset();
  }

  void boot_node() {
    host.reset();
    directory = {};
    loop = io::create_event_loop().value();
    directory = inspect_directory(loop->get_disk(), options).value();
    CHECK(start_directory(*loop, directory));
    host = std::make_unique<TestHost>(*loop, directory, expected);
  }

  void wait_until_idle() {
    const auto timer = loop->create_timer([this] { loop->request_stop(); });
    for (int poll_count = 0; poll_count < 100'000 && !host->is_idle(); ++poll_count) {
      timer->start_timer(1ms);
      loop->run_until_stopped();
    }
    ASSERT_TRUE(host->is_idle());
  }

  TemporaryDirectory root{testing::TempDir()};
  DirectoryOptions options;
  ExpectedReplicas expected;
  std::unique_ptr<io::LinuxEventLoop> loop;
  DataDirectory directory;
  std::unique_ptr<TestHost> host;
};

TEST_F(LinuxDiskTest, RecoversAfterSeveralLapsAndDetectsACopy) {
  boot_node();
  for (std::uint32_t index = 0; index < 10; ++index) host->create_replica(make_group(index));
  for (std::uint32_t index = 0; index < 100 && !HasFailure(); ++index) {
    wait_until_idle();
    host->apply_entries(make_group(index % 10));
    host->append_entry(make_group(index % 10), index * 500);
  }
  wait_until_idle();
  boot_node();
  verify_promises(directory.shards[0], expected, false);

  host.reset();
  loop.reset();
  std::filesystem::copy(options.path, root.get_path("copy"),
                        std::filesystem::copy_options::recursive);
  options.path = root.get_path("copy");
  boot_node();
  EXPECT_TRUE(directory.is_restored);
  verify_promises(directory.shards[0], expected, true);
}

}  // namespace
}  // namespace vrlog::storage
