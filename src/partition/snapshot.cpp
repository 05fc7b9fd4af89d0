#include "partition/snapshot.h"

#include "format/decoder.h"
#include "format/encoder.h"
#include "format/features.h"

namespace vrlog::partition {
namespace {

Result<LogState> read_log_state(format::Decoder& decoder) {
  LogState log;
  decoder.read_value(log);
  if (decoder.has_failed()) TRY(decoder.finish());
  const Offset span_end = log.spans.empty() ? log.start_offset : log.spans.back().end_offset;
  if (log.start_offset < Offset{0} || log.start_offset > log.end_offset ||
      span_end != log.end_offset || log.layouts.empty() || log.epochs.empty()) {
    return make_error(ErrorCode::kCorruption,
                      "partition snapshot with start_offset={} end_offset={} is inconsistent",
                      log.start_offset, log.end_offset);
  }
  for (const LayoutStart& start : log.layouts) {
    TRY(storage::check_segment_layout(start.layout, "a partition checkpoint"));
  }
  return log;
}

Result<> read_producers(format::Decoder& decoder, FormatVersion version, ProducerRows& producers) {
  if (has_feature(version, Feature::kIncrementalState)) {
    Buffer packed;
    decoder.read_value(packed);
    TRY(decoder.finish());
    return producers.unpack_producers(packed, version);
  }
  std::uint32_t count = 0;
  decoder.read_value(count);
  for (ProducerState state; count > 0; --count) {
    decoder.read_value(state);
    if (decoder.has_failed()) break;
    TRY(producers.store_producer(state));
  }
  return decoder.finish();
}

}  // namespace

std::size_t estimate_producers_size(const ProducerRows& producers, FormatVersion version) {
  constexpr std::size_t kTypicalPackedSize = 10;
  if (has_feature(version, Feature::kIncrementalState))
    return ((producers.get_producer_count() + producers.get_batch_count()) * kTypicalPackedSize) +
           (has_feature(version, Feature::kBatchCrcs)
                ? producers.get_batch_count() * sizeof(std::uint32_t)
                : 0);
  return (producers.get_producer_count() * format::get_encoded_size(ProducerState{}, version)) +
         (producers.get_batch_count() * format::get_encoded_size(ProducerBatch{}, version));
}

Buffer encode_snapshot(const LogState& log, const ProducerRows& producers, FormatVersion version,
                       vsr::StateGeneration parent) {
  const std::size_t header_size = format::get_encoded_size(log, version) + sizeof(std::uint32_t);
  const std::uint32_t count = producers.count_producers(parent);
  BufferBuilder output(header_size + (estimate_producers_size(producers, version) * count /
                                      std::max<std::size_t>(producers.get_producer_count(), 1)));
  format::Encoder encoder(output, version);
  encoder.write_value(log);
  encoder.write_value(count);
  if (has_feature(version, Feature::kIncrementalState)) {
    producers.pack_producers(parent, version, output);
    // The length of Snapshot::packed_producers replaces count.
    boost::endian::store_little_u32(output.data() + header_size - sizeof(std::uint32_t),
                                    output.size() - header_size);
  } else {
    producers.visit_producers(parent,
                              [&](const ProducerState& state) { encoder.write_value(state); });
  }
  const Result<> result = encoder.get_result();
  CHECK(result, "{}", result.error().message);
  return output.finish();
}

Result<StoredState> decode_snapshots(const std::vector<Buffer>& chain, FormatVersion version) {
  StoredState state;
  for (const Buffer& snapshot : chain) {
    format::Decoder decoder(snapshot, version);
    state.log = TRY(read_log_state(decoder));
    TRY(read_producers(decoder, version, state.producers));
  }
  return state;
}

}  // namespace vrlog::partition
