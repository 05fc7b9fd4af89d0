#include "partition/portable_compression.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <lz4frame.h>
#include <zstd.h>
#include <boost/endian/conversion.hpp>

#include <algorithm>
#include <array>
#include <memory>

namespace vrlog::partition {
namespace {

// The fields of an LZ4 frame.
constexpr std::size_t kLz4WordSize = 4;
constexpr std::uint8_t kLz4DictionaryFlag = 0x01;
constexpr std::uint8_t kLz4BlockChecksumFlag = 0x10;
constexpr std::uint8_t kLz4IndependentBlocksFlag = 0x20;
constexpr std::uint32_t kLz4UncompressedBit = 0x8000'0000;

// The default limit of zstd's streaming decoder.
constexpr std::uint64_t kMaxZstdWindowSize = std::uint64_t{1} << ZSTD_WINDOWLOG_LIMIT_DEFAULT;

auto make_portability_error(std::string_view feature) {
  return make_error(ErrorCode::kCorruption, "Kafka's Java client cannot read {}", feature);
}

Result<> check_lz4(Bytes input) {
  if (boost::endian::load_little_u32(input.data()) != LZ4F_MAGICNUMBER) {
    return make_portability_error("a skippable lz4 frame");
  }
  const std::uint8_t flags = input[kLz4WordSize];
  if ((flags & kLz4IndependentBlocksFlag) == 0) {
    return make_portability_error("linked lz4 blocks; use independent blocks");
  }
  if ((flags & kLz4DictionaryFlag) != 0) return make_portability_error("an lz4 dictionary ID");
  const std::size_t block_overhead = ((flags & kLz4BlockChecksumFlag) != 0 ? 2 : 1) * kLz4WordSize;
  std::size_t position = LZ4F_headerSize(input.data(), input.size());
  while (position + kLz4WordSize <= input.size()) {
    const std::uint32_t header = boost::endian::load_little_u32(&input[position]);
    if (header == 0) break;
    // A compressed block of one byte has only a token.
    if (header == kLz4UncompressedBit || header == 1) {
      return make_portability_error("an empty lz4 block");
    }
    position += block_overhead + (header & ~kLz4UncompressedBit);
  }
  return {};
}

// Unlike the one-shot decoder, the streaming decoder keeps only the window that a frame declares.
Result<> check_zstd_stream(Bytes input, Bytes expected) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  CHECK(context != nullptr);
  ZSTD_inBuffer source{input.data(), input.size(), 0};
  // No larger than the smallest window: zstd decodes in one shot a frame that fits its output.
  std::array<std::uint8_t, 1024> chunk{};
  while (!expected.empty()) {
    ZSTD_outBuffer output{chunk.data(), std::min(chunk.size(), expected.size()), 0};
    const std::size_t position = source.pos;
    if (ZSTD_isError(ZSTD_decompressStream(context.get(), &output, &source)) != 0 ||
        (output.pos == 0 && source.pos == position) ||
        !std::equal(chunk.begin(), chunk.begin() + output.pos, expected.begin())) {
      return make_portability_error("a zstd frame that exceeds its declared window");
    }
    expected = expected.subspan(output.pos);
  }
  return {};
}

Result<> check_zstd(Bytes input, Bytes decompressed) {
  bool can_exceed_window = false;
  for (Bytes rest = input; !rest.empty();
       rest = rest.subspan(ZSTD_findFrameCompressedSize(rest.data(), rest.size()))) {
    ZSTD_frameHeader header{};
    if (ZSTD_getFrameHeader(&header, rest.data(), rest.size()) != 0) {
      return make_portability_error("a legacy zstd frame");
    }
    if (header.windowSize > kMaxZstdWindowSize) {
      return make_portability_error(fmt::format("zstd window_size={}; the limit is {}",
                                                header.windowSize, kMaxZstdWindowSize));
    }
    can_exceed_window |= decompressed.size() > header.windowSize;
  }
  return can_exceed_window ? check_zstd_stream(input, decompressed) : Result<>{};
}

Result<> check_snappy(Bytes input) {
  if (!has_xerial_header(input)) return {};
  const std::int32_t version = boost::endian::load_big_s32(&input[kXerialMagic.size()]);
  if (version >= 1) return {};
  return make_portability_error(fmt::format("xerial snappy version={}", version));
}

}  // namespace

Result<> check_portable_compression(Compression compression, Bytes input, Bytes decompressed) {
  switch (compression) {
    case Compression::kSnappy:
      return check_snappy(input);
    case Compression::kLz4:
      return check_lz4(input);
    case Compression::kZstd:
      return check_zstd(input, decompressed);
    case Compression::kNone:
    case Compression::kGzip:
      break;
  }
  return {};
}

}  // namespace vrlog::partition
