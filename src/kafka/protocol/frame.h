#pragma once

#include "kafka/protocol/decoder.h"
#include "kafka/protocol/encoder.h"

// A frame is a 4-byte size, a header and a message. Every `frame` parameter includes the size.
namespace vrlog::kafka::protocol {

inline constexpr std::size_t kSizePrefixLength = 4;
inline constexpr std::int16_t kApiVersionsKey = 18;

// Returns the size of the frame that input starts with, once input holds its size prefix.
inline std::optional<std::size_t> peek_frame_size(Bytes input) {
  if (input.size() < kSizePrefixLength) return std::nullopt;
  return kSizePrefixLength + boost::endian::load_big_u32(input.data());
}

// A structure that has only tagged fields, as at the end of a flexible header.
struct EmptyStructure {
  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

struct RequestHeader {
  std::int16_t api_key = 0;
  ApiVersion version = 0;
  std::int32_t correlation_id = 0;
  // After decoding, it points into the frame.
  std::string_view client_id;

  static void visit_fields(auto& self, auto& field) {
    field("api_key", self.api_key);
    field("version", self.version);
    field("correlation_id", self.correlation_id);
    field("client_id", self.client_id);
  }
};

template <typename Request>
constexpr bool is_flexible(ApiVersion version) {
  return version >= Request::kApi.first_flexible_version;
}

template <typename Request>
constexpr bool has_flexible_response_header(ApiVersion version) {
  return is_flexible<Request>(version) && Request::kApi.key != kApiVersionsKey;
}

// Appends a size prefix and whatever write_content() appends.
void append_frame(BufferBuilder& output, auto write_content) {
  const std::size_t start = output.size();
  output.extend(kSizePrefixLength);
  write_content();
  boost::endian::store_big_u32(output.data() + start, output.size() - start - kSizePrefixLength);
}

template <typename Request>
void append_request(BufferBuilder& output, const Request& request, ApiVersion version,
                    std::int32_t correlation_id, std::string_view client_id) {
  append_frame(output, [&] {
    Encoder(output, version, false)
        .write_value(RequestHeader{Request::kApi.key, version, correlation_id, client_id});
    Encoder encoder(output, version, is_flexible<Request>(version));
    encoder.write_value(EmptyStructure{});
    encoder.write_value(request);
  });
}

template <typename Request>
Buffer encode_request(const Request& request, ApiVersion version, std::int32_t correlation_id,
                      std::string_view client_id) {
  BufferBuilder output;
  append_request(output, request, version, correlation_id, client_id);
  return output.finish();
}

// A request whose header is decoded up to its tagged fields, which start at header_size.
struct RequestFrame : RequestHeader {
  Buffer bytes;
  std::size_t header_size = 0;
};

inline Result<RequestFrame> parse_request_frame(Buffer frame) {
  Decoder decoder(frame, kSizePrefixLength, 0, false);
  const auto header = decoder.read_as<RequestHeader>();
  TRY(decoder.get_result());
  const std::size_t header_size = decoder.get_position();
  return RequestFrame{header, std::move(frame), header_size};
}

template <typename Request>
Result<> decode_request(const RequestFrame& frame, Request& request) {
  Decoder decoder(frame.bytes, frame.header_size, frame.version,
                  is_flexible<Request>(frame.version));
  decoder.read_as<EmptyStructure>();
  decoder.limit_element_count();
  decoder.read_value(request);
  return decoder.get_result();
}

template <typename Request>
void append_response_header(BufferBuilder& output, ApiVersion version,
                            std::int32_t correlation_id) {
  Encoder encoder(output, version, has_flexible_response_header<Request>(version));
  encoder.write_value(correlation_id);
  encoder.write_value(EmptyStructure{});
}

template <typename Request>
void append_response(BufferBuilder& output, const typename Request::Response& response,
                     ApiVersion version, std::int32_t correlation_id) {
  append_frame(output, [&] {
    append_response_header<Request>(output, version, correlation_id);
    Encoder(output, version, is_flexible<Request>(version)).write_value(response);
  });
}

// Decodes into response, whose capacity it reuses.
template <typename Request>
Result<> decode_response(const Buffer& frame, ApiVersion version,
                         std::int32_t expected_correlation_id,
                         typename Request::Response& response) {
  Decoder decoder(frame, kSizePrefixLength, version, is_flexible<Request>(version));
  const auto correlation_id = decoder.read_as<std::int32_t>();
  if (correlation_id != expected_correlation_id) {
    return make_error(ErrorCode::kInvalidArgument, "{} response has correlation_id={}, expected {}",
                      Request::kApi.name, correlation_id, expected_correlation_id);
  }
  if (has_flexible_response_header<Request>(version)) decoder.read_as<EmptyStructure>();
  decoder.read_value(response);
  return decoder.get_result();
}

template <typename Request>
Result<typename Request::Response> decode_response(const Buffer& frame, ApiVersion version,
                                                   std::int32_t expected_correlation_id) {
  typename Request::Response response;
  TRY(decode_response<Request>(frame, version, expected_correlation_id, response));
  return response;
}

}  // namespace vrlog::kafka::protocol
