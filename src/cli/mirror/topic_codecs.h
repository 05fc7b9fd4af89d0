#pragma once

#include "cli/mirror/source_client.h"

// librdkafka decompresses the source's batches, and does not report their codec.
namespace vrlog::cli {

// The codec of a topic's copied batches. No value means any codec that keeps the copy about as
// small as the source, so that retention.bytes need not be raised.
using CodecRequirement = std::optional<partition::Compression>;

Result<partition::Compression> parse_compression(const std::string& text);

// settings are those of the target's topic.
CodecRequirement get_codec_requirement(const MirrorOptions& options, const Properties& settings);

// For a topic without a required codec. Returns zstd if a sample of the source's batches has it,
// and otherwise gzip, which compresses no worse than the other codecs and which every client reads.
Result<partition::Compression> choose_small_codec(SourceClient& source, const std::string& topic,
                                                  std::int32_t partition_count);

}  // namespace vrlog::cli
