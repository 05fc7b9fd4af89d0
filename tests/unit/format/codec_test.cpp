#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/checksum.h"
#include "format/catalog.h"
#include "format/durable_state.h"
#include "format/support.h"

namespace vrlog::format {
namespace {

using testing::HasSubstr;

constexpr FormatVersion kNextFormat{2};

enum class Color : std::uint8_t { kRed, kGreen, kBlue };
BOOST_DESCRIBE_ENUM(Color, kRed, kGreen, kBlue)

constexpr FormatVersion get_first_version(Color color) {
  return color == Color::kBlue ? kNextFormat : kFormat1;
}

struct Sample {
  static constexpr FrameType kFrameType{0x00f0};

  bool flag = false;
  Color color = Color::kRed;
  std::optional<Offset> offset;
  std::map<std::string, std::vector<Member>> members;
  std::variant<std::int32_t, Buffer> choice;
  std::string note;

  bool operator==(const Sample&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("flag", self.flag);
    field("color", self.color);
    field("offset", self.offset);
    field("members", self.members);
    field("choice", self.choice);
    field("note", self.note, {.min = kNextFormat});
  }
};

Sample make_sample() {
  Sample sample{.flag = true, .color = Color::kGreen, .offset = Offset{-7}};
  sample.members["a"].push_back({.node = NodeId{1}, .incarnation = Incarnation{2}});
  sample.choice = Buffer::copy_from(to_bytes("xyz"));
  return sample;
}

TEST(Codec, RoundTripsEveryFieldType) {
  const Frame frame = parse_frame(encode_frame(make_sample(), kFormat1)).value();
  std::optional<Sample> decoded;
  ASSERT_TRUE(dispatch_frame<std::variant<Sample>>(
      frame, [&](Sample sample) { decoded = std::move(sample); }));
  EXPECT_EQ(decoded, make_sample());
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  const Buffer body = encode_value(make_sample(), kFormat1);
  for (std::size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(decode_value<Sample>(body.slice(0, size), kFormat1)) << size;
  }
  const auto result = decode_value<Sample>(encode_value(make_sample(), kNextFormat), kFormat1);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("trailing"));
}

TEST(Codec, RejectsNonCanonicalValues) {
  const Buffer two = encode_value(std::uint8_t{2}, kFormat1);
  EXPECT_FALSE(decode_value<bool>(two, kFormat1));
  EXPECT_FALSE(decode_value<Color>(two, kFormat1));
  EXPECT_TRUE(decode_value<Color>(two, kNextFormat));
  EXPECT_FALSE(decode_value<std::set<int>>(encode_value(std::vector{2, 1}, kFormat1), kFormat1));
  EXPECT_FALSE(decode_value<std::set<int>>(encode_value(std::vector{1, 1}, kFormat1), kFormat1));
}

TEST(Codec, RefusesValueThatVersionCannotHold) {
  BufferBuilder output;
  EXPECT_FALSE(append_value(output, Sample{.note = "text"}, kFormat1));
  EXPECT_FALSE(append_value(output, Sample{.color = Color::kBlue}, kFormat1));
  EXPECT_TRUE(append_value(output, Sample{.color = Color::kBlue, .note = "text"}, kNextFormat));
}

TEST(Envelope, ReportsEveryBitFlipAsCorruption) {
  const Buffer frame = encode_frame(make_sample(), kFormat1);
  for (std::size_t bit = 0; bit < frame.size() * 8; ++bit) {
    BufferBuilder damaged;
    damaged.append(frame);
    damaged.data()[bit / 8] ^= 1U << (bit % 8);
    const auto result = parse_frame(damaged.finish());
    ASSERT_FALSE(result) << bit;
    EXPECT_EQ(result.error().code, ErrorCode::kCorruption) << bit;
  }
}

TEST(Envelope, DistinguishesUnknownVersionFromDamage) {
  const auto result = parse_frame(encode_frame(make_sample(), FormatVersion{99}));
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnsupportedVersion);
}

TEST(Catalog, DerivesFingerprintAndJsonFromFieldList) {
  Catalog catalog;
  catalog.add_type<Sample>("Sample");
  catalog.add_type<DurableState>("DurableState");
  EXPECT_THAT(catalog.describe_version(kFormat1), testing::Not(HasSubstr("note")));
  EXPECT_THAT(catalog.describe_version(kNextFormat), HasSubstr("note:bytes"));
  EXPECT_NE(catalog.compute_fingerprint(kFormat1), catalog.compute_fingerprint(kNextFormat));
  const Buffer body = encode_value(make_sample(), kFormat1);
  EXPECT_EQ(catalog.get_schemas().at("Sample").dump_body(body, kFormat1).value()["offset"], -7);
}

TEST(FormatSupport, RefusesDisjointRangeAndDifferentFingerprint) {
  const FormatSupport local{.fingerprints = {{kFormat1, Checksum{1}}}};
  EXPECT_TRUE(check_compatibility(local, local));
  EXPECT_FALSE(check_compatibility(local, {.fingerprints = {{kFormat1, Checksum{2}}}}));
  EXPECT_FALSE(check_compatibility(local, {.versions = {.min = FormatVersion{90}}}));
}

TEST(Entry, ParsesItsOwnFrame) {
  const Entry entry = make_entry({.op = Op{3}, .body = Buffer::copy_from(to_bytes("x"))}, kFormat1);
  const Entry parsed = parse_entry(entry.frame).value();
  EXPECT_EQ(parsed.get_id(), entry.get_id());
  EXPECT_EQ(to_string_view(parsed.body), "x");
}

TEST(Checksum, MatchesCrc32cCheckValue) {
  EXPECT_EQ(compute_crc32c(to_bytes("123456789")), 0xe3069283U);
}

}  // namespace
}  // namespace vrlog::format
