#include "partition/compression.h"

#define ZLIB_CONST
#define ZSTD_STATIC_LINKING_ONLY
#include <lz4frame.h>
#include <snappy.h>
#include <zlib.h>
#include <zstd.h>
#include <zstd_errors.h>
#include <boost/endian/conversion.hpp>

#include <memory>
#include <string_view>

namespace vrlog::partition {
namespace {

// Selects the gzip wrapper and the largest window.
constexpr int kGzipWindowBits = MAX_WBITS + 16;
constexpr std::size_t kXerialHeaderSize = 16;
constexpr std::size_t kMaxDoubledSize = std::size_t{2} << 20U;

auto make_size_error(std::size_t max_size) {
  return make_error(ErrorCode::kNoSpace, "decompressed records exceed max_size={}", max_size);
}

auto make_codec_error(std::string_view codec, std::string_view cause) {
  return make_error(ErrorCode::kCorruption, "invalid {} data: {}", codec, cause);
}

// Doubling would take up to three times max_size. The unused part of a reservation is not resident.
std::uint8_t* extend_output(BufferBuilder& output, std::size_t size, std::size_t max_size) {
  if (output.size() > kMaxDoubledSize) output.reserve(max_size + 1);
  return output.extend(size);
}

struct StreamProgress {
  std::size_t consumed_size = 0;
  std::size_t produced_size = 0;
  bool is_finished = false;
};

// Calls decode(remaining input, output space) until the stream ends, which must be at input's end.
Result<Buffer> decompress_stream(std::string_view codec, Bytes input, std::size_t max_size,
                                 auto decode) {
  BufferBuilder output;
  while (true) {
    const std::size_t size = output.size();
    const std::size_t space = std::min(size + (4 * input.size()) + 256, max_size + 1 - size);
    const StreamProgress progress =
        TRY(decode(input, MutableBytes(extend_output(output, space, max_size), space)));
    input = input.subspan(progress.consumed_size);
    output.truncate(size + progress.produced_size);
    if (output.size() > max_size) return make_size_error(max_size);
    if (progress.is_finished) break;
    if (progress.consumed_size + progress.produced_size == 0) {
      return make_codec_error(codec, "the stream is truncated");
    }
  }
  if (!input.empty()) return make_codec_error(codec, "bytes follow the end of the stream");
  return output.finish();
}

void set_stream_buffers(z_stream& stream, Bytes input, MutableBytes output) {
  stream.next_in = input.data();
  stream.avail_in = input.size();
  stream.next_out = output.data();
  stream.avail_out = output.size();
}

Result<Buffer> decompress_gzip(Bytes compressed, std::size_t max_size) {
  z_stream stream{};
  CHECK(inflateInit2(&stream, kGzipWindowBits) == Z_OK);
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> owner(&stream, inflateEnd);
  const auto decode = [&](Bytes input, MutableBytes output) -> Result<StreamProgress> {
    set_stream_buffers(stream, input, output);
    const int code = inflate(&stream, Z_NO_FLUSH);
    if (code != Z_OK && code != Z_STREAM_END && code != Z_BUF_ERROR) {
      return make_codec_error("gzip", zError(code));
    }
    return StreamProgress{.consumed_size = input.size() - stream.avail_in,
                          .produced_size = output.size() - stream.avail_out,
                          .is_finished = code == Z_STREAM_END};
  };
  return decompress_stream("gzip", compressed, max_size, decode);
}

Result<Buffer> decompress_lz4(Bytes compressed, std::size_t max_size) {
  LZ4F_dctx* context = nullptr;
  CHECK(LZ4F_isError(LZ4F_createDecompressionContext(&context, LZ4F_VERSION)) == 0);
  const std::unique_ptr<LZ4F_dctx, decltype(&LZ4F_freeDecompressionContext)> owner(
      context, LZ4F_freeDecompressionContext);
  const auto decode = [&](Bytes input, MutableBytes output) -> Result<StreamProgress> {
    StreamProgress progress{.consumed_size = input.size(), .produced_size = output.size()};
    const std::size_t code = LZ4F_decompress(context, output.data(), &progress.produced_size,
                                             input.data(), &progress.consumed_size, nullptr);
    if (LZ4F_isError(code) != 0) return make_codec_error("lz4", LZ4F_getErrorName(code));
    progress.is_finished = code == 0;
    return progress;
  };
  return decompress_stream("lz4", compressed, max_size, decode);
}

// The one-shot decoder allocates no window, whatever size the frame declares for it.
Result<Buffer> decompress_zstd(Bytes input, std::size_t max_size) {
  const std::uint64_t bound = ZSTD_decompressBound(input.data(), input.size());
  if (bound == ZSTD_CONTENTSIZE_ERROR) return make_codec_error("zstd", "malformed frame");
  const std::size_t capacity = std::min(bound, max_size);
  BufferBuilder output(capacity);
  const std::size_t size =
      ZSTD_decompress(output.extend(capacity), capacity, input.data(), input.size());
  if (ZSTD_getErrorCode(size) == ZSTD_error_dstSize_tooSmall && bound > max_size) {
    return make_size_error(max_size);
  }
  if (ZSTD_isError(size) != 0) return make_codec_error("zstd", ZSTD_getErrorName(size));
  output.truncate(size);
  return output.finish();
}

Result<> append_snappy_block(Bytes block, std::size_t max_size, BufferBuilder& output) {
  const std::string_view input = to_string_view(block);
  std::size_t size = 0;
  if (!snappy::GetUncompressedLength(input.data(), input.size(), &size)) {
    return make_codec_error("snappy", "malformed length");
  }
  if (size > max_size - output.size()) return make_size_error(max_size);
  auto* destination = reinterpret_cast<char*>(extend_output(output, size, max_size));
  if (!snappy::RawUncompress(input.data(), input.size(), destination)) {
    return make_codec_error("snappy", "malformed block");
  }
  return {};
}

Result<Buffer> decompress_snappy(Bytes input, std::size_t max_size) {
  BufferBuilder output;
  if (!has_xerial_header(input)) {
    TRY(append_snappy_block(input, max_size, output));
    return output.finish();
  }
  constexpr std::size_t kPrefixSize = sizeof(std::uint32_t);
  for (input = input.subspan(kXerialHeaderSize); !input.empty();) {
    if (input.size() < kPrefixSize) return make_codec_error("snappy", "truncated block length");
    const std::size_t size = boost::endian::load_big_u32(input.data());
    input = input.subspan(kPrefixSize);
    if (size > input.size()) return make_codec_error("snappy", "truncated block");
    TRY(append_snappy_block(input.first(size), max_size, output));
    input = input.subspan(size);
  }
  return output.finish();
}

// Each function returns the compressed size. output holds the worst case of every codec.
std::size_t compress_gzip(Bytes input, MutableBytes output) {
  z_stream stream{};
  CHECK(deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, kGzipWindowBits, MAX_MEM_LEVEL,
                     Z_DEFAULT_STRATEGY) == Z_OK);
  const std::unique_ptr<z_stream, decltype(&deflateEnd)> owner(&stream, deflateEnd);
  set_stream_buffers(stream, input, output);
  CHECK(deflate(&stream, Z_FINISH) == Z_STREAM_END);
  return output.size() - stream.avail_out;
}

std::size_t compress_snappy(Bytes input, MutableBytes output) {
  std::size_t size = 0;
  snappy::RawCompress(reinterpret_cast<const char*>(input.data()), input.size(),
                      reinterpret_cast<char*>(output.data()), &size);
  return size;
}

std::size_t compress_into(Compression compression, Bytes input, MutableBytes output) {
  switch (compression) {
    case Compression::kGzip:
      return compress_gzip(input, output);
    case Compression::kSnappy:
      return compress_snappy(input, output);
    case Compression::kLz4: {
      // Kafka's Java client reads only independent blocks.
      const LZ4F_preferences_t preferences{.frameInfo = {.blockMode = LZ4F_blockIndependent}};
      return LZ4F_compressFrame(output.data(), output.size(), input.data(), input.size(),
                                &preferences);
    }
    case Compression::kZstd:
      return ZSTD_compress(output.data(), output.size(), input.data(), input.size(),
                           ZSTD_CLEVEL_DEFAULT);
    case Compression::kNone:
      break;
  }
  std::ranges::copy(input, output.begin());
  return input.size();
}

}  // namespace

bool has_xerial_header(Bytes input) {
  return input.size() >= kXerialHeaderSize && to_string_view(input).starts_with(kXerialMagic);
}

Buffer compress_bytes(Compression compression, Bytes input) {
  // Snappy expands the most; the constant covers the headers and trailers of the other codecs.
  const std::size_t capacity = snappy::MaxCompressedLength(input.size()) + 256;
  BufferBuilder output(capacity);
  const std::size_t size = compress_into(compression, input, {output.extend(capacity), capacity});
  // The error codes of lz4 and zstd are near SIZE_MAX.
  CHECK(size <= capacity, "compression={} size={}", static_cast<int>(compression), size);
  output.truncate(size);
  return output.finish();
}

Buffer compress_zstd_long(Bytes input, int level) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     &ZSTD_freeCCtx);
  CHECK(context != nullptr, "size={}", input.size());
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_enableLongDistanceMatching, 1);
  // zstd lowers the window to the size of input.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, ZSTD_WINDOWLOG_LIMIT_DEFAULT);
  const std::size_t capacity = ZSTD_compressBound(input.size());
  BufferBuilder output(capacity);
  const std::size_t size =
      ZSTD_compress2(context.get(), output.extend(capacity), capacity, input.data(), input.size());
  CHECK(size <= capacity, "level={} size={}", level, size);
  output.truncate(size);
  return output.finish();
}

Result<Buffer> decompress_bytes(Compression compression, Bytes input, std::size_t max_size) {
  switch (compression) {
    case Compression::kGzip:
      return decompress_gzip(input, max_size);
    case Compression::kSnappy:
      return decompress_snappy(input, max_size);
    case Compression::kLz4:
      return decompress_lz4(input, max_size);
    case Compression::kZstd:
      return decompress_zstd(input, max_size);
    case Compression::kNone:
      break;
  }
  if (input.size() > max_size) return make_size_error(max_size);
  return Buffer::copy_from(input);
}

}  // namespace vrlog::partition
