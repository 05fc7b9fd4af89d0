#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <random>

#include "kafka/protocol/frame.h"
#include "kafka/protocol/requests.h"

namespace vrlog::kafka::protocol {
namespace {

using testing::HasSubstr;

template <typename Value>
void randomize_value(Value& value, std::mt19937_64& random) {
  if constexpr (std::is_arithmetic_v<Value>) {
    value = static_cast<Value>(random());
  } else if constexpr (std::same_as<Value, KafkaError>) {
    randomize_value(value.value, random);
  } else if constexpr (std::same_as<Value, Uuid>) {
    value = {random(), random()};
  } else if constexpr (std::same_as<Value, std::string>) {
    value.assign(random() % 200, 'x');
  } else if constexpr (std::same_as<Value, Buffer>) {
    value = Buffer::copy_from(to_bytes(std::string(random() % 200, 'y')));
  } else if constexpr (format::OptionalType<Value>) {
    if (random() % 3 != 0) randomize_value(value.emplace(), random);
  } else if constexpr (format::CollectionType<Value>) {
    value.resize(random() % 3);
    for (auto& element : value) randomize_value(element, random);
  } else if constexpr (!std::same_as<Value, EncodedPosition>) {
    auto visitor = [&](std::string_view, auto& field, FieldVersions = {}) {
      randomize_value(field, random);
    };
    Value::visit_fields(value, visitor);
  }
}

Buffer parse_hex(const std::string& text) {
  return Buffer::copy_from(to_bytes(absl::HexStringToBytes(text)));
}

template <typename Request>
Result<Request> parse_request(const Buffer& frame) {
  Request request;
  TRY(decode_request(TRY(parse_request_frame(frame)), request));
  return request;
}

template <typename Request>
void check_round_trip(ApiVersion version, std::mt19937_64& random) {
  SCOPED_TRACE(fmt::format("{} version={}", Request::kApi.name, version));
  Request request;
  randomize_value(request, random);
  const Buffer frame = encode_request(request, version, 7, "client");
  EXPECT_TRUE(encode_request(parse_request<Request>(frame).value(), version, 7, "client") == frame);
  EXPECT_FALSE(parse_request<Request>(frame.slice(0, frame.size() - 1)));

  typename Request::Response response;
  randomize_value(response, random);
  BufferBuilder output;
  append_response<Request>(output, response, version, 7);
  const Buffer encoded = output.finish();
  append_response<Request>(output, decode_response<Request>(encoded, version, 7).value(), version,
                           7);
  EXPECT_TRUE(output.finish() == encoded);
}

TEST(KafkaCodec, RoundTripsEveryVersionOfEveryMessage) {
  std::mt19937_64 random(1);
  for_each_request_type([&]<typename Request>(std::type_identity<Request>) {
    for (auto version = Request::kApi.min_version; version <= Request::kApi.max_version;
         ++version) {
      for (int repetition = 0; repetition < 20; ++repetition) {
        check_round_trip<Request>(version, random);
      }
    }
  });
}

TEST(KafkaCodec, KeepsInt16ClientIdInFlexibleHeader) {
  const ApiVersionsRequest request{.software_name = "a", .software_version = "1"};
  EXPECT_EQ(encode_request(request, 3, 1, "c"),
            parse_hex("000000110012000300000001000163000261023100"));
}

TEST(KafkaCodec, OmitsTagsFromApiVersionsResponseHeader) {
  BufferBuilder output;
  append_response<ApiVersionsRequest>(output, {}, 3, 1);
  EXPECT_EQ(output.finish(), parse_hex("0000000c000000010000010000000000"));
}

TEST(KafkaCodec, AcceptsFourByteNullTopicListOfLibrdkafka) {
  const Buffer frame = parse_hex("000000120003000c000000010000000000000000000000");
  EXPECT_EQ(parse_request<MetadataRequest>(frame).value().topics, std::nullopt);
}

TEST(KafkaCodec, SkipsUnknownTaggedFields) {
  const Buffer frame = parse_hex("0000001400120003000000010000010502abcd0261023100");
  EXPECT_EQ(parse_request<ApiVersionsRequest>(frame).value().software_name, "a");
}

TEST(KafkaCodec, RefusesTooManyElements) {
  DeleteGroupsRequest request;
  request.group_ids.resize(kMaxElementCount + 1);
  const auto result = parse_request<DeleteGroupsRequest>(encode_request(request, 2, 1, ""));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("50000 elements"));
}

}  // namespace
}  // namespace vrlog::kafka::protocol
