#include "bench/report/report.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "bench/history/compact_encoding.h"
#include "bench/report/render.h"

namespace vrlog::bench {
namespace {

using testing::HasSubstr;

struct ReportTest : testing::Test {
  void add_appends(std::int64_t start_ms, std::uint32_t partition, std::uint16_t bucket,
                   std::uint64_t count) {
    const Samples samples = {{pack_key({partition, Metric::kAppendLatency, bucket}), count}};
    history.add_frame(SampleChunk{start_ms, encode_samples(samples)});
  }

  Json get_report() const { return build_report(history, std::nullopt, options).value(); }

  History history{.runs = {{.start_ms = 1000, .end_ms = 2000}}};
  ReportOptions options;
};

TEST_F(ReportTest, ExcludesTheWarmupAndCountsFailuresAsInfinite) {
  add_appends(900, 0, 10, 1000);
  add_appends(1000, 0, 50, 90);
  add_appends(2500, 0, 100, 8);
  add_appends(2600, 0, kInfiniteBucket, 2);
  const Json total = get_report()["total"];
  EXPECT_EQ(total["acknowledged_count"], 98);
  EXPECT_EQ(total["failed_count"], 2);
  EXPECT_EQ(total["appends_per_second"], 90);
  EXPECT_EQ(total["append_latency"]["p50_ms"], 0.05);
  EXPECT_TRUE(total["append_latency"]["p99_ms"].is_null());
}

TEST_F(ReportTest, RestrictsAnEventToItsTimeAndPartitions) {
  add_appends(1100, 1, 90, 1);
  add_appends(1200, 1, 70, 2);
  add_appends(1200, 2, 99, 4);
  add_appends(1400, 1, 80, 8);
  std::istringstream events(
      R"({"label": "<roll>", "start_ms": 1250, "end_ms": 1350, "partitions": [1]})"
      "\r\n\r\n");
  options.events = parse_events(events).value();
  const Json report = get_report();
  EXPECT_EQ(report["events"][0]["append_latency"]["max_ms"], 0.07);
  EXPECT_EQ(report["affected"]["acknowledged_count"], 2);
  EXPECT_EQ(report["steady"]["acknowledged_count"], 9);
  EXPECT_THAT(render_timeline_plot(report), HasSubstr(">&lt;roll&gt;</text>"));
  EXPECT_THAT(render_text_report(report), HasSubstr("15 appends in 1.0 s"));
  options.partitions = {std::set<std::uint32_t>{2}};
  EXPECT_EQ(get_report()["total"]["acknowledged_count"], 4);
}

TEST(Events, ErrorNamesTheLineAndTheUnknownKey) {
  std::istringstream events("\n{\"label\": \"a\", \"start_ms\": 1, \"end\": 2}");
  EXPECT_EQ(parse_events(events).error().message, "line 2: unknown key=\"end\"");
}

}  // namespace
}  // namespace vrlog::bench
