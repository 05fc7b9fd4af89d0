#pragma once

#include <cstdint>

#include "format/decoder.h"
#include "format/encoder.h"

// A frame is an envelope followed by one encoded value. The envelope's layout never changes:
//
//   0 magic u32 | 4 format version u16 | 6 type u16 | 8 body length u32 | 12 checksum u64
//
// The checksum covers the first 12 bytes and the body. A type that is framed declares
// `static constexpr format::FrameType kFrameType`.
namespace vrlog::format {

// The high byte names the library that declares the type; see FrameFamily.
using FrameType = StrongInteger<struct FrameTypeTag, std::uint16_t>;

enum class FrameFamily : std::uint8_t {
  kFormat = 0,
  kVsr = 1,
  kStorage = 2,
  kNet = 3,
  kPartition = 4,
  kControl = 5,
  kKafka = 6,
  kNode = 7,
};

constexpr FrameFamily get_frame_family(FrameType type) {
  return static_cast<FrameFamily>(type.value >> 8U);
}

inline constexpr std::size_t kEnvelopeSize = 20;

struct Envelope {
  FormatVersion version;
  FrameType type;
  std::uint32_t body_length = 0;
  Checksum checksum;

  std::size_t get_frame_size() const { return kEnvelopeSize + body_length; }
};

// A frame whose checksum and version are verified. bytes includes the envelope.
struct Frame {
  Envelope envelope;
  Buffer bytes;
};

// Parses the envelope at the start of bytes. It checks only the size and the magic.
Result<Envelope> parse_envelope(Bytes bytes);

// Verifies the frame at the start of bytes, which may continue past it. Returns kCorruption for
// damage, and kUnsupportedVersion for an intact frame whose version is outside readable_versions.
Result<Frame> parse_frame(const Buffer& bytes, VersionRange readable_versions = kSupportedVersions);

// Fills in the first kEnvelopeSize bytes of frame, whose remaining bytes are the body.
void write_envelope(MutableBytes frame, FrameType type, FormatVersion version);

// Appends value to output as a frame. The caller guarantees that version can hold it.
template <typename Value>
void append_frame(BufferBuilder& output, const Value& value, FormatVersion version) {
  CHECK(type_exists_in<Value>(version), "type={:#x} version={}", Value::kFrameType, version);
  const std::size_t start = output.size();
  output.extend(kEnvelopeSize);
  const Result<> result = append_value(output, value, version);
  CHECK(result, "type={:#x}: {}", Value::kFrameType, result.error().message);
  write_envelope(MutableBytes(output).subspan(start), Value::kFrameType, version);
}

template <typename Value>
Buffer encode_frame(const Value& value, FormatVersion version) {
  BufferBuilder output(kEnvelopeSize + get_encoded_size(value, version));
  append_frame(output, value, version);
  return output.finish();
}

template <typename Value>
Result<Value> decode_frame(const Frame& frame) {
  const Envelope& envelope = frame.envelope;
  if (envelope.type != Value::kFrameType || !type_exists_in<Value>(envelope.version)) {
    return make_error(ErrorCode::kCorruption,
                      "frame type={:#x} at format version={} is not the expected type={:#x}",
                      envelope.type, envelope.version, Value::kFrameType);
  }
  return decode_value<Value>(frame.bytes, envelope.version, kEnvelopeSize);
}

// Decodes frame as the member of TypeList (a std::variant or an mp_list) that has its type, and
// passes the value to handler.
template <typename TypeList>
Result<> dispatch_frame(const Frame& frame, auto&& handler) {
  std::optional<Result<>> result;
  using Identities =
      boost::mp11::mp_transform<std::type_identity,
                                boost::mp11::mp_rename<TypeList, boost::mp11::mp_list>>;
  boost::mp11::mp_for_each<Identities>([&]<typename Value>(std::type_identity<Value>) {
    if (frame.envelope.type != Value::kFrameType) return;
    result = decode_frame<Value>(frame).map([&](Value&& value) { handler(std::move(value)); });
  });
  if (result) return *std::move(result);
  return make_error(ErrorCode::kCorruption, "unknown frame type={:#x}", frame.envelope.type);
}

}  // namespace vrlog::format
