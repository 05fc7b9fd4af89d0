#include "node/config/values.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace vrlog::node {
namespace {

TEST(Values, ParsesDurations) {
  EXPECT_EQ(parse_duration("30d").value(), 720h);
  EXPECT_EQ(parse_duration(" 1.5 s ").value(), 1500ms);
  EXPECT_EQ(parse_duration("250ms").value(), 250ms);
  EXPECT_EQ(parse_duration("5m").value(), 300s);
  EXPECT_EQ(parse_duration("0").value(), 0s);
  for (const char* text :
       {"", "30", "-1s", "1,5s", "s", "1e3s", "nans", "infs", "99999d", "1h5m"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(Values, ParsesSizes) {
  EXPECT_EQ(parse_size("1GiB").value(), 1U << 30U);
  EXPECT_EQ(parse_size("1 gb").value(), 1'000'000'000);
  EXPECT_EQ(parse_size("0.5MiB").value(), 512 * 1024);
  EXPECT_EQ(parse_size("4096").value(), 4096);
  for (const char* text : {"", "1G", "1,000", "-4", "GiB", "99999999TiB"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

TEST(Values, FormattedQuantitiesParseToTheSameValue) {
  EXPECT_TRUE(rc::check([](std::uint32_t count, std::uint16_t factor) {
    const std::uint64_t quantity = std::uint64_t{count} * factor;
    RC_ASSERT(parse_size(format_size(quantity)).value() == quantity);
    RC_ASSERT(parse_duration(format_duration(Duration(quantity))).value() == Duration(quantity));
  }));
}

TEST(Values, ParsesAddresses) {
  const std::vector<io::Address> expected{{"log-1.example", 9092}, {"::1", 65535}};
  EXPECT_EQ(parse_addresses("log-1.example:9092, [::1]:65535").value(), expected);
  EXPECT_TRUE(parse_addresses("").value().empty());
  for (const char* text :
       {"host", ":1", "a:0", "a:65536", "::1:80", "[a]:1", "http://a:1", "a:1,"}) {
    EXPECT_FALSE(parse_addresses(text)) << text;
  }
}

TEST(Values, RecognizesLoopbackWithoutResolvingNames) {
  for (const char* host : {"127.0.0.1", "127.8.8.8", "::1", "localhost"}) {
    EXPECT_TRUE(is_loopback_host(host)) << host;
  }
  for (const char* host :
       {"0.0.0.0", "::", "192.0.2.1", "127.0.0.1.example", "localhost.example"}) {
    EXPECT_FALSE(is_loopback_host(host)) << host;
  }
}

}  // namespace
}  // namespace vrlog::node
