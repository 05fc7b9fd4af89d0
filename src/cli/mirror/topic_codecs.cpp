#include "cli/mirror/topic_codecs.h"

#include "control/topic_settings.h"

namespace vrlog::cli {

using partition::Compression;

Result<Compression> parse_compression(const std::string& text) {
  constexpr std::array kNames{"none", "gzip", "snappy", "lz4", "zstd"};
  const auto* const name = std::ranges::find(kNames, text);
  if (name != kNames.end()) return static_cast<Compression>(name - kNames.begin());
  return make_error(ErrorCode::kInvalidArgument, "--compression={:?} is not one of {}", text,
                    fmt::to_string(fmt::join(kNames, ", ")));
}

CodecRequirement get_codec_requirement(const MirrorOptions& options, const Properties& settings) {
  if (options.compression) return options.compression;
  const std::string type(control::get_setting(settings, "compression.type"));
  if (type == "producer" && control::get_integer_setting(settings, "retention.bytes") >= 0)
    return std::nullopt;
  return parse_compression(type).value_or(Compression::kNone);
}

Result<Compression> choose_small_codec(SourceClient& source, const std::string& topic,
                                       std::int32_t partition_count) {
  constexpr int kMaxSampledPartitionCount = 4;
  const std::vector<PartitionId> ids = list_partitions({{topic, partition_count}});
  const OffsetMap starts = TRY(source.list_offsets(ids, RD_KAFKA_OFFSET_BEGINNING));
  const OffsetMap ends = TRY(source.list_offsets(ids, RD_KAFKA_OFFSET_END));
  for (int sampled_count = 0; const PartitionId& id : ids) {
    if (starts.at(id) >= ends.at(id)) continue;
    for (const std::int64_t offset : {starts.at(id), ends.at(id) - 1}) {
      if (source.fetch_batch_codec(id, offset) == Compression::kZstd) return Compression::kZstd;
    }
    if (++sampled_count == kMaxSampledPartitionCount) break;
  }
  return Compression::kGzip;
}

}  // namespace vrlog::cli
