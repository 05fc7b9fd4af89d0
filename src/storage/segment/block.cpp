#include "storage/segment/block.h"

// The contexts live in pooled buffers, so that an idle thread keeps no memory.
#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include "base/checksum.h"
#include "base/memory.h"
#include "storage/segment/batch_columns.h"
#include "storage/segment/block_parity.h"

namespace vrlog::storage {
namespace {

// journal/design/segment-compression.md has the measurements behind these values.
// Damage beyond the parity costs a whole block. Only a block of one batch is larger than this.
constexpr std::size_t kMaxRestoredSize = std::size_t{256} << 10U;
constexpr std::size_t kMinBlockSize = 9 * kBlockWordSize;
constexpr int kCompressionLevel = 1;
constexpr std::size_t kMinCompressedColumnSize = 64;
constexpr std::size_t kSampleSize = std::size_t{4} << 10U;
constexpr std::size_t kMaxCompressedSampleSize = kSampleSize * 4 / 5;
constexpr std::size_t kMinSampledColumnSize = 16 * kSampleSize;
// Smaller payloads come from a slow log, and say little about their successors.
constexpr std::size_t kMinBackoffSize = 8 * kSampleSize;

enum BlockFlag : std::uint8_t {
  // Always set, so that the flags differ from the byte that escapes a marker.
  kHeader = 1,
  kEscaped = 2,
  kDeferred = 4,
};

namespace field {
using Flags = BatchField<std::uint8_t, kBlockMarker.size()>;
// Covers the flags, and the bytes from this field's end to the trailer.
using BlockChecksum = BatchField<std::uint64_t, Flags::kEnd>;
using MaxTimestamp = BatchField<std::int64_t, BlockChecksum::kEnd>;
using Size = BatchField<std::uint32_t, MaxTimestamp::kEnd>;
using StartOffset = BatchField<std::int64_t, Size::kEnd>;
using EndOffset = BatchField<std::int64_t, StartOffset::kEnd>;
using RestoredSize = BatchField<std::uint32_t, EndOffset::kEnd>;
using BatchDigest = BatchField<std::uint32_t, RestoredSize::kEnd>;
static_assert(BatchDigest::kEnd == kBlockHeaderSize);
}  // namespace field

std::uint64_t compute_block_checksum(Bytes block, GroupId group) {
  const Bytes data = block.first(get_data_size(block.size()));
  return compute_checksum(data.subspan(field::BlockChecksum::kEnd), get_checksum_seed(group))
             .value +
         field::Flags::load(block.data());
}

void pad_with_zeros(BufferBuilder& output, std::size_t size) {
  const std::size_t padding_size = size - output.size();
  std::fill_n(output.extend(padding_size), padding_size, 0);
}

bool has_intact_data(Bytes block, GroupId group) {
  const std::optional<BlockHeader> header = parse_block_header(block);
  return header && header->size == block.size() &&
         field::BlockChecksum::load(block.data()) == compute_block_checksum(block, group);
}

std::optional<Buffer> correct_block_of_size(Bytes bytes, std::size_t size, GroupId group) {
  BufferBuilder block(size);
  block.append(bytes.first(std::min(size, bytes.size())));
  pad_with_zeros(block, size);
  const auto is_intact = [&] { return has_intact_data(block, group); };
  if (!correct_burst(block, is_intact) && !correct_scattered_bursts(block, is_intact))
    return std::nullopt;
  write_trailer(block, kBlockMarker);
  return block.finish();
}

SharedBytes allocate_workspace(std::size_t size) {
  constexpr std::size_t kAlignment = 8;
  return align_bytes(allocate_bytes(size + kAlignment), kAlignment);
}

std::size_t sum_sizes(std::span<const Bytes> parts) {
  std::size_t size = 0;
  for (const Bytes part : parts) size += part.size();
  return size;
}

// Returns size bytes from position of the concatenation of parts. Unless one part has them all,
// they are copied to memory.
Bytes read_range(std::span<const Bytes> parts, std::size_t position, std::size_t size,
                 BufferBuilder& memory) {
  for (Bytes part : parts) {
    const std::size_t skipped_size = std::min(position, part.size());
    position -= skipped_size;
    part = part.subspan(skipped_size, std::min(part.size() - skipped_size, size - memory.size()));
    if (part.size() == size) return part;
    if (!part.empty()) memory.reserve(size);
    memory.append(part);
  }
  return memory;
}

class Compressor {
 public:
  // Appends a zstd frame of the column that parts form if that saves a sixteenth, and otherwise the
  // column itself. Returns whether it has deferred the compression.
  bool append_column(BufferBuilder& output, std::span<const Bytes> parts,
                     const BlockOptions& options) {
    const std::size_t size = sum_sizes(parts);
    const bool is_skipped = options.backoff != nullptr && options.backoff->skip_payloads(size);
    const bool is_compressible = !is_skipped && is_worth_compressing(parts);
    Bytes frame;
    BufferBuilder column;
    if (is_compressible && !options.is_deferred) {
      frame = compress_bytes(read_range(parts, 0, size, column));
      parts = {&frame, 1};
    }
    const std::size_t stored_size = sum_sizes(parts);
    VarintWriter writer{output.extend((2 * kMaxVarintSize) + stored_size)};
    writer.write_varint(size);
    writer.write_varint(stored_size);
    for (const Bytes part : parts) writer.write_bytes(part);
    output.truncate(writer.position - output.data());
    const bool is_deferred = is_compressible && options.is_deferred;
    if (options.backoff != nullptr && !is_skipped)
      options.backoff->record_attempt(size, is_deferred || stored_size < size);
    return is_deferred;
  }

 private:
  bool is_worth_compressing(std::span<const Bytes> parts) {
    const std::size_t size = sum_sizes(parts);
    if (size < kMinSampledColumnSize) return size >= kMinCompressedColumnSize;
    return std::ranges::any_of(std::array{1, 3, 5}, [&](std::size_t sixths) {
      BufferBuilder memory;
      const Bytes sample = read_range(parts, size * sixths / 6, kSampleSize, memory);
      return compress_bytes(sample).size() <= kMaxCompressedSampleSize;
    });
  }

  // The result is valid until the next call.
  Bytes compress_bytes(Bytes input) {
    if (context_ == nullptr) {
      const std::size_t size = ZSTD_estimateCCtxSize(kCompressionLevel);
      workspace_ = allocate_workspace(size);
      context_ = ZSTD_initStaticCCtx(workspace_.get(), size);
      CHECK(context_ != nullptr, "workspace size={}", size);
    }
    const std::size_t capacity = ZSTD_compressBound(input.size());
    frame_.reserve(capacity);
    const std::size_t size = ZSTD_compressCCtx(context_, frame_.data(), capacity, input.data(),
                                               input.size(), kCompressionLevel);
    CHECK(ZSTD_isError(size) == 0, "zstd: {}", ZSTD_getErrorName(size));
    return size < input.size() - (input.size() / 16) ? Bytes(frame_.data(), size) : input;
  }

  SharedBytes workspace_;
  BufferBuilder frame_;
  ZSTD_CCtx* context_ = nullptr;
};

// Returns body with each occurrence of pattern replaced, or nullopt if there is none.
std::optional<Buffer> replace_pattern(Bytes body, std::string_view pattern,
                                      std::string_view replacement) {
  BufferBuilder output;
  for (std::size_t index = 0; (index = to_string_view(body).find(pattern)) < body.size();) {
    output.append(body.first(index));
    output.append(to_bytes(replacement));
    body = body.subspan(index + pattern.size());
  }
  if (output.empty()) return std::nullopt;
  output.append(body);
  return output.finish();
}

// Includes the terminator of the literal.
constexpr std::string_view kEscapedMarker(kBlockMarker.data(), kBlockMarker.size() + 1);

void append_block(BufferBuilder& output, const ColumnEncoder& encoder, const BlockHeader& header,
                  GroupId group, const BlockOptions& options) {
  const std::size_t start = output.size();
  output.extend(kBlockHeaderSize);
  Compressor compressor;
  for (std::uint8_t column = 0; column < kPayloadColumn; ++column)
    compressor.append_column(output, encoder.list_parts(Column{column}), {});
  const bool is_deferred =
      compressor.append_column(output, encoder.list_parts(kPayloadColumn), options);
  const std::optional<Buffer> escaped = replace_pattern(
      Bytes(output).subspan(start + kBlockHeaderSize), kBlockMarker, kEscapedMarker);
  if (escaped) {
    output.truncate(start + kBlockHeaderSize);
    output.append(*escaped);
  }
  const std::size_t end = start + get_block_size(output.size() - start);
  const bool is_padded = end < options.padded_size && options.padded_size % kBlockWordSize == 0 &&
                         options.padded_size - start <= kMaxBlockSize;
  pad_with_zeros(output, is_padded ? options.padded_size : end);
  const MutableBytes block = MutableBytes(output).subspan(start);
  std::ranges::copy(to_bytes(kBlockMarker), block.data());
  field::Flags::store(block.data(),
                      kHeader | (escaped ? kEscaped : 0) | (is_deferred ? kDeferred : 0));
  field::MaxTimestamp::store(block.data(), header.max_timestamp);
  field::Size::store(block.data(), block.size());
  field::StartOffset::store(block.data(), header.start.value);
  field::EndOffset::store(block.data(), header.end.value);
  field::RestoredSize::store(block.data(), header.restored_size);
  field::BatchDigest::store(block.data(), encoder.get_digest());
  field::BlockChecksum::store(block.data(), compute_block_checksum(block, group));
  write_trailer(block, kBlockMarker);
}

// Reads the next column, which refers either to the reader's bytes or to memory.
Bytes read_column(VarintReader& reader, ZSTD_DCtx* context, BufferBuilder& memory) {
  const std::uint64_t size = reader.read_varint();
  const Bytes stored = reader.read_bytes(reader.read_varint());
  reader.has_failed |= size > kMaxBlockSize;
  if (reader.has_failed || stored.size() == size) return stored;
  reader.has_failed =
      ZSTD_decompressDCtx(context, memory.extend(size), size, stored.data(), stored.size()) != size;
  return memory;
}

}  // namespace

bool CompressionBackoff::skip_payloads(std::size_t size) {
  if (size < kMinBackoffSize || size > remaining_size_) return false;
  remaining_size_ -= size;
  return true;
}

void CompressionBackoff::record_attempt(std::size_t size, bool has_shrunk) {
  if (has_shrunk) {
    *this = {};
  } else if (size >= kMinBackoffSize) {
    remaining_size_ = failed_size_;
    failed_size_ = std::min((2 * failed_size_) + size, kMaxSkippedSize);
  }
}

Buffer compress_batches(std::span<const Buffer> pieces, GroupId group,
                        const BlockOptions& options) {
  std::size_t remaining_size = 0;
  for (const Buffer& piece : pieces) remaining_size += piece.size();
  BufferBuilder output(remaining_size + (remaining_size / 16) + kSampleSize);
  std::optional<ColumnEncoder> encoder;
  BlockHeader header;
  BlockOptions unpadded_options = options;
  unpadded_options.padded_size = 0;
  std::size_t target_size = 0;
  for (Bytes rest : pieces) {
    while (!rest.empty()) {
      const BatchView batch(rest);
      if (!encoder || header.restored_size >= target_size ||
          header.restored_size + batch.get_size() > kMaxRestoredSize) {
        if (encoder) append_block(output, *encoder, header, group, unpadded_options);
        // Equal blocks leave no remainder that would compress badly by itself.
        const std::size_t block_count = (remaining_size + kMaxRestoredSize - 1) / kMaxRestoredSize;
        target_size = remaining_size / block_count;
        encoder.emplace(std::max(batch.get_size(), std::min(remaining_size, kMaxRestoredSize)));
        header = {.start = batch.get_base_offset()};
      }
      encoder->add_batch(batch);
      header.end = batch.get_end_offset();
      header.max_timestamp = std::max(header.max_timestamp, batch.get_max_timestamp());
      header.restored_size += batch.get_size();
      remaining_size -= batch.get_size();
      rest = rest.subspan(batch.get_size());
    }
  }
  if (encoder) append_block(output, *encoder, header, group, options);
  return output.finish();
}

std::optional<BlockHeader> parse_block_header(Bytes bytes) {
  if (bytes.size() < kBlockHeaderSize || !to_string_view(bytes).starts_with(kBlockMarker)) {
    return std::nullopt;
  }
  const std::uint8_t flags = field::Flags::load(bytes.data());
  const BlockHeader header{.start = Offset{field::StartOffset::load(bytes.data())},
                           .end = Offset{field::EndOffset::load(bytes.data())},
                           .max_timestamp = field::MaxTimestamp::load(bytes.data()),
                           .size = field::Size::load(bytes.data()),
                           .restored_size = field::RestoredSize::load(bytes.data()),
                           .is_deferred = (flags & kDeferred) != 0};
  const bool is_valid = (flags & ~(kEscaped | kDeferred)) == kHeader && Offset{0} <= header.start &&
                        header.start < header.end && header.size >= kMinBlockSize &&
                        header.size % kBlockWordSize == 0 &&
                        std::max(header.size, header.restored_size) <= kMaxBlockSize;
  return is_valid ? std::optional(header) : std::nullopt;
}

std::optional<BlockHeader> verify_block(Bytes bytes, GroupId group) {
  const std::optional<BlockHeader> header = parse_block_header(bytes);
  if (!header || header->size > bytes.size()) return std::nullopt;
  const Bytes block = bytes.first(header->size);
  return has_intact_data(block, group) && has_valid_trailer(block) ? header : std::nullopt;
}

std::optional<Buffer> correct_block(Bytes bytes, GroupId group) {
  // Records can imitate the end of a trailer, so the attempts are limited.
  constexpr int kMaxAttemptCount = 64;
  // One burst damages the size in the header or that in the trailer, but not both.
  const std::optional<BlockHeader> header = parse_block_header(bytes);
  std::optional<Buffer> block =
      header ? correct_block_of_size(bytes, header->size, group) : std::nullopt;
  std::optional<std::size_t> size = 0;
  for (int count = 0; !block && count < kMaxAttemptCount; ++count) {
    size = find_trailer_end(bytes, *size);
    if (!size) break;
    block = correct_block_of_size(bytes, *size, group);
  }
  return block;
}

std::vector<BlockHeader> list_blocks(Bytes blocks) {
  std::vector<BlockHeader> headers;
  while (const std::optional<BlockHeader> header = parse_block_header(blocks)) {
    headers.push_back(*header);
    blocks = blocks.subspan(header->size);
  }
  return headers;
}

Result<> check_block_sequence(Bytes blocks, GroupId group) {
  std::optional<Offset> end;
  for (Bytes rest = blocks; !rest.empty();) {
    const std::optional<BlockHeader> header = verify_block(rest, group);
    if (!header || header->start != end.value_or(header->start)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "no intact, consecutive block of group={} starts at position={}", group,
                        blocks.size() - rest.size());
    }
    end = header->end;
    rest = rest.subspan(header->size);
  }
  return {};
}

bool expand_block(BufferBuilder& output, Bytes bytes) {
  const BlockHeader header = parse_block_header(bytes).value();
  VarintReader reader{bytes.first(get_data_size(header.size)).subspan(kBlockHeaderSize)};
  std::optional<Buffer> unescaped;
  if ((field::Flags::load(bytes.data()) & kEscaped) != 0) {
    unescaped = replace_pattern(reader.rest, kEscapedMarker, kBlockMarker);
    if (unescaped) reader.rest = *unescaped;
  }
  const SharedBytes workspace = allocate_workspace(ZSTD_estimateDCtxSize());
  ZSTD_DCtx* context = ZSTD_initStaticDCtx(workspace.get(), ZSTD_estimateDCtxSize());
  CHECK(context != nullptr, "workspace size={}", ZSTD_estimateDCtxSize());
  std::array<BufferBuilder, kColumnCount> memory;
  Columns columns;
  for (std::size_t index = 0; index < kColumnCount; ++index) {
    columns[index] = read_column(reader, context, memory[index]);
  }
  if (reader.has_failed) return false;
  const std::size_t start = output.size();
  const std::optional<ExpandedColumns> expanded =
      expand_columns(output, columns, header.start, header.restored_size);
  const bool is_intact = expanded && expanded->end == header.end &&
                         expanded->digest == field::BatchDigest::load(bytes.data());
  if (!is_intact) output.truncate(start);
  return is_intact;
}

Result<Buffer> expand_blocks(Bytes blocks, std::size_t max_size) {
  BufferBuilder batches;
  for (const BlockHeader& header : list_blocks(blocks)) {
    if (batches.size() >= max_size) break;
    if (!expand_block(batches, std::exchange(blocks, blocks.subspan(header.size)))) {
      return make_error(ErrorCode::kCorruption, "the block of offsets [{}, {}) does not expand",
                        header.start, header.end);
    }
  }
  return batches.finish();
}

}  // namespace vrlog::storage
