#include "format/envelope.h"

#include "base/checksum.h"

namespace vrlog::format {
namespace {

namespace endian = boost::endian;

constexpr std::uint32_t kMagic = 0x474c5256;  // "VRLG"
constexpr std::size_t kVersionPosition = 4;
constexpr std::size_t kTypePosition = 6;
constexpr std::size_t kLengthPosition = 8;
constexpr std::size_t kChecksumPosition = 12;

Checksum compute_frame_checksum(Bytes frame) {
  return compute_checksum(frame.first(kChecksumPosition),
                          compute_checksum(frame.subspan(kEnvelopeSize)));
}

}  // namespace

Result<Envelope> parse_envelope(Bytes bytes) {
  if (bytes.size() < kEnvelopeSize) {
    return make_error(ErrorCode::kCorruption, "size={} is below the envelope size={}", bytes.size(),
                      kEnvelopeSize);
  }
  if (const std::uint32_t magic = endian::load_little_u32(bytes.data()); magic != kMagic) {
    return make_error(ErrorCode::kCorruption, "magic={:#x} is not {:#x}", magic, kMagic);
  }
  return Envelope{.version = FormatVersion{endian::load_little_u16(&bytes[kVersionPosition])},
                  .type = FrameType{endian::load_little_u16(&bytes[kTypePosition])},
                  .body_length = endian::load_little_u32(&bytes[kLengthPosition]),
                  .checksum = Checksum{endian::load_little_u64(&bytes[kChecksumPosition])}};
}

Result<Frame> parse_frame(const Buffer& bytes, VersionRange readable_versions) {
  const Envelope envelope = TRY(parse_envelope(bytes));
  if (envelope.get_frame_size() > bytes.size()) {
    return make_error(ErrorCode::kCorruption, "frame size={} exceeds the available size={}",
                      envelope.get_frame_size(), bytes.size());
  }
  Frame frame{.envelope = envelope, .bytes = bytes.slice(0, envelope.get_frame_size())};
  if (const Checksum actual = compute_frame_checksum(frame.bytes); actual != envelope.checksum) {
    return make_error(ErrorCode::kCorruption, "frame checksum={:#x} is not the stored {:#x}",
                      actual, envelope.checksum);
  }
  if (!readable_versions.contains(envelope.version)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "format version={} is outside the supported range={}; use a vrlog release "
                      "that supports version {}, and run `vrlog upgrade {}` first",
                      envelope.version, readable_versions, envelope.version,
                      envelope.version > readable_versions.max ? "revert" : "finalize");
  }
  return frame;
}

void write_envelope(MutableBytes frame, FrameType type, FormatVersion version) {
  const std::size_t body_length = frame.size() - kEnvelopeSize;
  CHECK(body_length <= UINT32_MAX, "frame size={}", frame.size());
  endian::store_little_u32(frame.data(), kMagic);
  endian::store_little_u16(&frame[kVersionPosition], version.value);
  endian::store_little_u16(&frame[kTypePosition], type.value);
  endian::store_little_u32(&frame[kLengthPosition], static_cast<std::uint32_t>(body_length));
  endian::store_little_u64(&frame[kChecksumPosition], compute_frame_checksum(frame).value);
}

}  // namespace vrlog::format
