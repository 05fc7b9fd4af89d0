#include "bench/command/command.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <librdkafka/rdkafka.h>
#include <librdkafka/rdkafka_mock.h>
#include <nlohmann/json.hpp>

#include "../temporary_directory.h"
#include "bench/drivers/drivers.h"

namespace vrlog::bench {
namespace {

int run_command_line(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit("vrlog-bench " + line, ' ');
  std::vector<const char*> arguments(words.size());
  std::ranges::transform(words, arguments.begin(), &std::string::c_str);
  return run_command(arguments,
                     {{"kafka", create_kafka_driver}, {"rdkafka", create_rdkafka_driver}});
}

Json capture_report(const std::string& line) {
  testing::internal::CaptureStdout();
  const int exit_status = run_command_line(line + " --json");
  Json report = Json::parse(testing::internal::GetCapturedStdout());
  EXPECT_EQ(exit_status, 0) << report["error"] << report["check"];
  return report;
}

// librdkafka's mock cluster shares no code with vrlog. It listens on free loopback ports.
struct MockClusterTest : testing::Test {
  MockClusterTest() {
    rd_kafka_mock_topic_create(cluster, "topic", 4, 3);
    // One broker leads three partitions, so that a request covers several.
    for (const int partition : {0, 1, 2, 3}) {
      rd_kafka_mock_partition_set_leader(cluster, "topic", partition, 1 + (partition / 3));
    }
    // From ListOffsets version 4, the mock of librdkafka 2.0.2 encodes leader_epoch in 8 bytes
    // instead of 4, which displaces every later partition of a response.
    rd_kafka_mock_set_apiversion(cluster, /*ApiKey=*/2, /*MinVersion=*/0, /*MaxVersion=*/3);
  }

  ~MockClusterTest() override {
    rd_kafka_mock_cluster_destroy(cluster);
    rd_kafka_destroy(handle);
  }

  rd_kafka_t* handle = rd_kafka_new(RD_KAFKA_PRODUCER, nullptr, nullptr, 0);
  rd_kafka_mock_cluster_t* cluster = rd_kafka_mock_cluster_new(handle, 3);
  std::string connection = fmt::format("--bootstrap {} --topic topic --quiet",
                                       rd_kafka_mock_cluster_bootstraps(cluster));
  TemporaryDirectory directory{testing::TempDir()};
};

TEST_F(MockClusterTest, MergesTheHistoriesOfBothDriversAndALaterRead) {
  for (const char* driver : {"kafka", "rdkafka"}) {
    const Json report =
        capture_report(fmt::format("run {0} --driver {1} --rate 400 --uniform-arrivals --duration "
                                   "500ms --keys 50 --producers 2 "
                                   "--history {2}/{1}",
                                   connection, driver, directory.get_path()));
    EXPECT_NEAR(report["check"]["verified_count"].get<double>(), 200, 1) << driver;
  }
  const Json read_report =
      capture_report(fmt::format("read {} --history {}/read", connection, directory.get_path()));
  const Json report =
      capture_report(fmt::format("check {0}/kafka {0}/rdkafka {0}/read", directory.get_path()));
  EXPECT_NEAR(report["check"]["verified_count"].get<double>(), 400, 2);
  EXPECT_EQ(report["check"]["verified_count"], read_report["check"]["read_count"]);
}

TEST_F(MockClusterTest, InvalidArgumentsAreUsageErrors) {
  for (const std::string arguments :
       {"--rate 0", "--schedule 1s", "--rate 5 --schedule 1s:5", "--record-size 19",
        "--in-flight 6", "--duration 10", "--consume-partitions 5-2",
        "--record-size 1MiB --batch 1000", "--zipf 1"}) {
    testing::internal::CaptureStderr();
    const int exit_status = run_command_line(fmt::format("run {} {}", connection, arguments));
    EXPECT_THAT(testing::internal::GetCapturedStderr(),
                testing::HasSubstr(arguments.substr(0, arguments.find(' '))));
    EXPECT_EQ(exit_status, 2) << arguments;
  }
}

}  // namespace
}  // namespace vrlog::bench
