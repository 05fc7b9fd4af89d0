#pragma once

#include <vector>

#include "base/result.h"
#include "storage/segment/batch_view.h"

// A block of segment layout 3: consecutive batches, compressed together and independently of other
// blocks. docs/internals/segments.md gives the encoding. Replicas agree on the batches, not on the
// blocks.
namespace vrlog::storage {

inline constexpr std::size_t kBlockHeaderSize = 49;
// Bounds the stored and the restored size.
inline constexpr std::size_t kMaxBlockSize = 2 * kMaxStoredBatchSize;
// Starts each block. In a block's body a zero byte follows it, so no record can imitate a block.
inline constexpr std::string_view kBlockMarker = "\xd7vr3";

struct BlockHeader {
  Offset start;
  Offset end;
  std::int64_t max_timestamp = INT64_MIN;
  // Includes the header and the trailer.
  std::size_t size = 0;
  std::size_t restored_size = 0;
  // The payloads are compressible, and stored uncompressed.
  bool is_deferred = false;
};

// Skips the compression of a log's payloads while they do not shrink. The skipped size doubles with
// each failed attempt. See journal/design/batched-appends.md.
class CompressionBackoff {
 public:
  static constexpr std::size_t kMaxSkippedSize = std::size_t{4} << 20U;

  // Returns whether the payloads of the next block, of size bytes, are stored plain.
  bool skip_payloads(std::size_t size);
  void record_attempt(std::size_t size, bool has_shrunk);

 private:
  std::size_t failed_size_ = 0;
  std::size_t remaining_size_ = 0;
};

struct BlockOptions {
  // Saves most of the CPU time, and leaves the payloads to a later rewrite.
  bool is_deferred = false;
  // The last block is padded if that makes the total exactly this size.
  std::size_t padded_size = 0;
  // That of the log, or null.
  CompressionBackoff* backoff = nullptr;
};

// Returns the batches of pieces as blocks. They must be consecutive and have valid CRCs.
Buffer compress_batches(std::span<const Buffer> pieces, GroupId group,
                        const BlockOptions& options = {});

// Returns the unverified header at the start of bytes. No batch starts with one.
std::optional<BlockHeader> parse_block_header(Bytes bytes);
// Returns the header if bytes start with an intact block of group.
std::optional<BlockHeader> verify_block(Bytes bytes, GroupId group);
// Returns the block of group at the start of bytes, if its parity corrects its damage.
std::optional<Buffer> correct_block(Bytes bytes, GroupId group);
// Returns the headers of blocks, which must be whole.
std::vector<BlockHeader> list_blocks(Bytes blocks);
// Returns kInvalidArgument unless blocks are intact, consecutive and of group.
Result<> check_block_sequence(Bytes blocks, GroupId group);

// Appends the batches of the verified block at the start of bytes to output. Returns false, and
// appends nothing, unless their CRCs are those that the block was made from.
bool expand_block(BufferBuilder& output, Bytes bytes);
// Returns the batches of the verified blocks, up to the first block that reaches max_size.
Result<Buffer> expand_blocks(Bytes blocks, std::size_t max_size = SIZE_MAX);

}  // namespace vrlog::storage
