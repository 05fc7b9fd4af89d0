#pragma once

#include "partition/fetch_handler.h"

namespace vrlog::partition {

// Presents a partition's segments to the host. No callback runs inside the call that takes it.
class SegmentRecordStore final : public vsr::RecordStore {
 public:
  SegmentRecordStore(Context& context, FetchHandler& fetch_handler)
      : context_(context), segments_(context.segments), fetch_handler_(fetch_handler) {
    context.ranges.set_repair_listener([this] { fetch_handler_.retry_fetches(); });
  }

  vsr::RangeStore& get_range_store() override { return context_.ranges; }
  vsr::OffsetRange get_stored_range() const override;
  std::uint64_t get_stored_size() const override;
  Offset get_retained_start() const override;
  void require_retained_records() override;
  void read_chunk(Offset start, std::size_t max_size,
                  Function<void(Result<vsr::RecordChunk>)> on_done) override;
  void export_chunk(Offset start, std::size_t max_size,
                    Function<void(Result<vsr::RecordChunk>)> on_done) override;
  void verify_chunk(vsr::OffsetRange range, std::size_t max_size,
                    Function<void(Result<vsr::RecordChunk>)> on_done) override;
  void read_unadopted_batches(Offset start, Function<void(Result<Buffer>)> on_done) override;
  void import_chunk(vsr::RecordChunk chunk, Function<void(Result<>)> on_done) override;
  void discard_records(Offset start) override;
  void discard_unapplied_records(Offset start) override;
  std::vector<Offset> list_files() const override { return segments_.list_base_offsets(); }
  void remove_unlisted_files(const std::vector<Offset>& files, Offset end) override {
    segments_.get_recovery().remove_unlisted_segments(files, end);
  }
  std::optional<vsr::OffsetRange> find_damaged_range(Offset start) const override;
  bool has_damage() const override {
    return context_.ranges.has_missing_file() || find_damaged_range({});
  }
  void repair_chunk(vsr::RecordChunk chunk, Function<void(Result<>)> on_done) override;
  void repair_from_parity(Offset start, Function<void(Result<>)> on_done) override;
  void read_damaged_chunk(Offset start, std::size_t max_size,
                          Function<void(Result<vsr::RecordChunk>)> on_done) override;
  void repair_from_damaged_copies(Offset start, std::vector<Buffer> copies,
                                  Function<void(Result<>)> on_done) override;
  void scrub_records(std::size_t max_size, Function<void(std::size_t)> on_done) override;
  vsr::RecordDigest get_scrub_digest() const override;

 private:
  Result<> append_chunk(const vsr::RecordChunk& chunk);
  storage::SegmentLog::ReadCallback make_chunk_callback(
      Offset start, Function<void(Result<vsr::RecordChunk>)> on_done);
  Function<void(Result<>)> make_repair_callback(Function<void(Result<>)> on_done);
  // Returns a callback that runs on_done at the end of the iteration that calls it.
  template <typename Value>
  Function<void(Value)> defer_callback(Function<void(Value)> on_done);

  Context& context_;
  storage::SegmentLog& segments_;
  FetchHandler& fetch_handler_;
  // A pass of the scrubber reads the range files, and then the segments.
  bool is_scrubbing_segments_ = false;
  Lifetime lifetime_;
};

}  // namespace vrlog::partition
