#include "storage/wal_scanner.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "storage/aligned_buffer.h"
#include "storage/files.h"

namespace vrlog::storage {
namespace {

// What the sectors of one block are.
struct BlockState {
  bool has_current = false;
  // Valid, and from an earlier lap: no write of this lap has completed here.
  bool has_old = false;
  bool has_damaged = false;
};

struct ScannedWrite {
  WalRange range;
  // Absent while no summary describes the write.
  std::optional<std::vector<WalHead>> heads;
  // Every entry that could be read, one head each.
  std::vector<WalHead> readable_entries;
  // No sector names the extent of a write in range.
  bool is_gap = false;
};

WalHead make_head(const format::Entry& entry) {
  return {entry.group, {entry.prepared_in, entry.get_id()}, 1};
}

std::vector<WalHead> find_lost_heads(const ScannedWrite& write) {
  std::vector<WalHead> lost_heads = *write.heads;
  std::erase_if(lost_heads, [&](const WalHead& head) {
    return head.entry_count == std::ranges::count_if(write.readable_entries, [&](const auto& read) {
             return read.group == head.group && read.entry.prepared_in == head.entry.prepared_in;
           });
  });
  return lost_heads;
}

class WalScanner {
 public:
  WalScanner(io::File* file, const WalScanOptions& options, ReadErrors& errors)
      : file_(file),
        options_(options),
        errors_(errors),
        record_(options.record),
        geometry_{.size = record_.size, .salt = record_.salt},
        chunk_(std::min<std::uint64_t>(geometry_.get_window_size(), 256 << 10)),
        declared_position_(record_.durable_position),
        is_head_recorded_(record_.phase != WalPhase::kOpen) {}

  Result<WalScan> scan_ring() {
    has_damage_ = file_ == nullptr || TRY(file_->find_first_hole()) < geometry_.size;
    TRY(read_writes());
    scan_.head = find_head();
    discard_undecidable_writes();
    std::erase_if(scan_.entries, [&](const auto& entry) { return entry.position >= scan_.head; });
    std::erase_if(scan_.restored_blocks,
                  [&](const auto& item) { return item.first >= scan_.head; });
    for (ScannedWrite& write : suspect_writes_) {
      write.range.end = std::min(write.range.end, scan_.head);
      if (write.range.start < scan_.head) report_damage(write);
    }
    if (last_write_end_ != scan_.head) scan_.last_write = {};
    find_erasable_ranges();
    TRY(read_result_);
    return std::move(scan_);
  }

 private:
  WalPosition get_ring_end() const { return record_.tail + geometry_.size; }
  WalPosition get_scanned_end() const { return record_.tail + (blocks_.size() * io::kBlockSize); }

  BlockState& get_block_state(WalPosition position) {
    const std::size_t index = (position - record_.tail) / io::kBlockSize;
    if (index >= blocks_.size()) blocks_.resize(index + 1);
    return blocks_[index];
  }

  // Sectors that were in flight and left no trace can be followed by some that did.
  WalPosition get_scan_limit() const {
    // Damage that remained ahead of the head would look like a lost write after a later crash.
    if (record_.phase == WalPhase::kErasing || has_damage_) return get_ring_end();
    const std::uint64_t lookahead = is_head_recorded_ ? 0 : geometry_.get_max_write_size();
    return std::min(get_ring_end(),
                    std::max(active_end_, declared_position_) + lookahead + io::kBlockSize);
  }

  Bytes read_block(WalPosition position) {
    if (position < chunk_range_.start || position >= chunk_range_.end) {
      const std::uint64_t file_position = position % geometry_.size;
      const std::size_t size =
          std::min<std::uint64_t>(chunk_.get_bytes().size(), geometry_.size - file_position);
      if (read_result_) {
        read_result_ = read_blocks(file_, options_.path, file_position,
                                   chunk_.get_bytes().first(size), errors_);
      }
      chunk_range_ = {.start = position, .end = position + size};
      if (options_.copies) restore_chunk(*options_.copies);
    }
    return get_chunk_block(position);
  }

  MutableBytes get_chunk_block(WalPosition position) const {
    return chunk_.get_bytes().subspan(position - chunk_range_.start, io::kBlockSize);
  }

  void restore_chunk(const WalCopies& copies) {
    for (WalPosition position = chunk_range_.start; position < chunk_range_.end;
         position += io::kBlockSize) {
      const MutableBytes block = get_chunk_block(position);
      if (!copies.restore_block(position, block)) continue;
      const auto restored = scan_.restored_blocks.try_emplace(position, io::kBlockSize).first;
      std::ranges::copy(block, restored->second.get_bytes().begin());
    }
  }

  bool is_unreadable(WalPosition block) const {
    const std::uint64_t position = block % geometry_.size;
    return errors_.find_error(options_.path, position, position + 1) != nullptr;
  }

  // Records the block's state, and returns the header of one of its sectors of this lap.
  std::optional<SectorHeader> classify_block(WalPosition position) {
    const Bytes block = read_block(position);
    std::optional<SectorHeader> current;
    BlockState state;
    for (std::size_t start = 0; start < io::kBlockSize; start += kSectorSize) {
      const auto header = parse_sector(block.subspan(start, kSectorSize), geometry_.salt);
      const WalPosition expected = position + start;
      if (header && header->get_position() == expected) {
        current = header;
        state.has_current = true;
      } else if (!header || header->get_position() % geometry_.size != expected % geometry_.size) {
        if (header) hit_probe<"storage.wal_misdirected_sector">();
        state.has_damaged = true;
      } else {
        state.has_old = true;
        scan_.is_tail_overwritten |= header->get_position() > expected;
      }
    }
    if (state.has_current || state.has_damaged) {
      active_end_ = std::max(active_end_, position + io::kBlockSize);
    }
    has_damage_ |= state.has_damaged;
    get_block_state(position) = state;
    return current;
  }

  Result<> read_writes() {
    WalPosition gap_start = record_.tail;
    WalPosition position = record_.tail;
    while (position < get_scan_limit() && read_result_) {
      const std::optional<SectorHeader> header = classify_block(position);
      position += io::kBlockSize;
      if (!header) continue;
      WalRange range{header->write_position, header->write_position + header->get_write_size()};
      if (range.start < gap_start || range.end > get_ring_end()) continue;
      if (gap_start < range.start)
        suspect_writes_.push_back({.range = {gap_start, range.start}, .is_gap = true});
      if (record_.phase == WalPhase::kClosed && range.end > record_.durable_position) {
        is_head_recorded_ = false;
      }
      TRY(read_write(range, header->count == 0));
      gap_start = position = range.end;
    }
    if (gap_start < position)
      suspect_writes_.push_back({.range = {gap_start, position}, .is_gap = true});
    return {};
  }

  // The payload includes bad sectors: the frame checksums decide what can be used. range ends at a
  // later write, which a boot put there if it could not read this one.
  Buffer read_payload(WalRange& range, bool& is_intact) {
    BufferBuilder payload((range.end - range.start) / io::kBlockSize * kBlockPayloadSize);
    for (WalPosition position = range.start; position < range.end; position += io::kBlockSize) {
      if (const auto header =
              position >= get_scanned_end() ? classify_block(position) : std::nullopt;
          header && header->write_position != range.start) {
        range.end = position;
        is_intact = false;
        break;
      }
      const BlockState state = get_block_state(position);
      if (state.has_old || state.has_damaged) is_intact = false;
      const Bytes block = read_block(position);
      for (std::size_t start = 0; start < io::kBlockSize; start += kSectorSize) {
        payload.append(block.subspan(start + kSectorHeaderSize, kSectorPayloadSize));
      }
    }
    return payload.finish();
  }

  Result<> read_write(WalRange& range, bool is_marker) {
    bool is_intact = true;
    const Buffer payload = read_payload(range, is_intact);
    ScannedWrite write{.range = range};
    if (is_marker) write.heads.emplace();
    format::Envelope envelope;
    std::optional<WalSummary> summary;
    if (is_sector_current(range, 0)) {
      summary = TRY(decode_stored_frame<WalSummary>(payload, options_.path,
                                                    options_.readable_versions, envelope));
    }
    if (!summary) is_intact = false;
    if (summary) {
      scan_.versions.insert(envelope.version);
      write.heads = summary->current.heads;
      TRY(read_entries(write, payload, envelope.get_frame_size(), is_intact));
      apply_summary(*std::move(summary), range, is_intact);
    }
    if (!is_intact) suspect_writes_.push_back(std::move(write));
    return {};
  }

  bool is_sector_current(WalRange range, std::size_t payload_position) {
    const WalPosition position =
        range.start + (payload_position / kSectorPayloadSize * kSectorSize);
    const std::size_t start = position % io::kBlockSize;
    const auto header =
        parse_sector(read_block(position - start).subspan(start, kSectorSize), geometry_.salt);
    return header && header->get_position() == position;
  }

  void apply_summary(WalSummary summary, WalRange range, bool is_intact) {
    declared_position_ =
        std::max(declared_position_, std::min(summary.durable_position, range.start));
    scan_.record_sequence = std::max(scan_.record_sequence, summary.record_sequence);
    if (!suspect_writes_.empty()) {
      ScannedWrite& previous = suspect_writes_.back();
      if (previous.range.start == summary.previous.position && previous.range.end == range.start) {
        previous.heads = std::move(summary.previous.heads);
      }
    }
    if (is_intact) {
      scan_.last_write = std::move(summary.current);
      last_write_end_ = range.end;
    }
  }

  // Skips a damaged entry as long as the sectors of its envelope are valid.
  Result<> read_entries(ScannedWrite& write, const Buffer& payload, std::size_t start,
                        bool& is_intact) {
    std::uint64_t expected_count = 0;
    for (const WalHead& head : *write.heads) expected_count += head.entry_count;
    for (std::uint64_t index = 0; index < expected_count; ++index) {
      const Buffer rest = payload.slice(start, payload.size() - start);
      const Result<format::Envelope> envelope = format::parse_envelope(rest);
      if (!envelope || envelope->get_frame_size() > rest.size()) break;
      if (!is_intact && !(is_sector_current(write.range, start) &&
                          is_sector_current(write.range, start + format::kEnvelopeSize - 1))) {
        break;
      }
      start += envelope->get_frame_size();
      Result<format::Entry> entry = format::parse_entry(rest, options_.readable_versions);
      if (!entry && entry.error().code == ErrorCode::kCorruption) continue;
      if (!entry) return make_version_error(options_.path, entry.error());
      scan_.versions.insert(entry->version);
      write.readable_entries.push_back(make_head(*entry));
      keep_entry({*std::move(entry), write.range.start});
    }
    if (write.readable_entries.size() != expected_count) is_intact = false;
    return {};
  }

  // Copies a needed entry, so that it does not keep the whole payload in memory.
  void keep_entry(ScannedEntry scanned) {
    if (!options_.is_needed(scanned)) return;
    format::Entry& entry = scanned.entry;
    const std::size_t body_start = entry.body.data() - entry.frame.data();
    entry.frame = Buffer::copy_from(entry.frame);
    entry.body = entry.frame.slice(body_start, entry.body.size());
    scan_.entries.push_back(std::move(scanned));
  }

  // Returns the first block of range with a sector of an earlier lap, or range.end.
  WalPosition find_old_block(WalRange range) {
    WalPosition position = range.start;
    while (position < range.end && !get_block_state(position).has_old) position += io::kBlockSize;
    return position;
  }

  // Nothing from the first incomplete write onwards was acknowledged.
  WalPosition find_head() {
    if (is_head_recorded_) return record_.durable_position;
    for (const ScannedWrite& write : suspect_writes_) {
      if (write.range.end <= declared_position_) continue;
      const WalRange range{std::max(write.range.start, declared_position_), write.range.end};
      const WalPosition old_block = find_old_block(range);
      bool is_gap = true;
      for (WalPosition block = range.start; block < range.end; block += io::kBlockSize) {
        if (get_block_state(block).has_current) is_gap = false;
      }
      if (!is_gap && old_block < range.end) {
        hit_probe<"storage.wal_torn_write_discarded">();
        return range.start;
      }
      // Wholly damaged blocks before old_block may have been complete writes.
      if (old_block < range.end) return old_block;
    }
    return get_scanned_end();
  }

  // An unreadable write may be intact, so the head goes past it and no new write replaces it.
  void declare_unreadable_writes() {
    // Beyond the capacity, the ring has only second copies of entries.
    const WalPosition limit = std::min(scan_.head, record_.tail + geometry_.get_capacity());
    for (const ScannedWrite& write : suspect_writes_) {
      for (WalPosition block = write.range.start; block < std::min(write.range.end, limit);
           block += io::kBlockSize) {
        if (!is_unreadable(block)) continue;
        declared_position_ =
            std::max(declared_position_, write.is_gap ? block + io::kBlockSize : write.range.end);
      }
    }
  }

  std::vector<ScannedWrite>::iterator find_undecidable_write() {
    return std::ranges::find_if(suspect_writes_, [&](const ScannedWrite& write) {
      return write.range.end > declared_position_ &&
             (!write.heads || !find_lost_heads(write).empty());
    });
  }

  // Writes count as durable in order, so the first undecidable one decides for its successors.
  bool is_tail_unacknowledged() {
    if (!options_.is_completed_position_exact) return false;
    const auto write = find_undecidable_write();
    if (!options_.copies || write == suspect_writes_.end()) return true;
    const WalPosition start = std::max(write->range.start, declared_position_);
    // Only the first block of a gap is known to belong to its first write.
    return options_.copies->has_old_sector(
        {.start = start, .end = write->is_gap ? start + io::kBlockSize : write->range.end});
  }

  // A write that lost an entry and that nothing declares durable may be torn or damaged. It is
  // discarded with its successors, so that no log continues past an entry that may exist nowhere.
  void discard_undecidable_writes() {
    declared_position_ =
        std::max(declared_position_, std::min(options_.completed_position, scan_.head));
    scan_.is_tail_unacknowledged = is_tail_unacknowledged();
    if (!scan_.is_tail_unacknowledged) declare_unreadable_writes();
    const WalPosition end = scan_.head;
    const auto first = find_undecidable_write();
    if (first == suspect_writes_.end()) return;
    scan_.head = std::min(end, std::max(first->range.start, declared_position_));
    if (scan_.head == end) return;
    DamagedWrite& damaged = scan_.undecidable_writes.emplace(DamagedWrite{{scan_.head, end}});
    std::vector<WalHead> heads;
    for (auto write = first; write != suspect_writes_.end() && write->range.start < end; ++write) {
      if (!write->heads) return;
      heads.insert(heads.end(), write->heads->begin(), write->heads->end());
    }
    for (const auto& [entry, position] : scan_.entries) {
      if (position >= scan_.head && position < end) heads.push_back(make_head(entry));
    }
    damaged.lost_heads = std::move(heads);
  }

  void report_damage(const ScannedWrite& write) {
    DamagedWrite damaged{.range = write.range};
    if (write.heads) {
      damaged.lost_heads = find_lost_heads(write);
      if (damaged.lost_heads->empty()) {
        hit_probe<"storage.wal_damage_loses_no_entry">();
        return;
      }
    }
    damaged.fingerprint = compute_checksum(
        to_bytes(fmt::format("{} {} {} {}", write.range.start, write.range.end,
                             write.readable_entries.size(), write.heads.has_value())));
    scan_.damaged_writes.push_back(std::move(damaged));
  }

  WalPosition find_write_start(WalPosition block) const {
    const auto write = std::ranges::find_if(
        suspect_writes_, [&](const ScannedWrite& other) { return block < other.range.end; });
    return write == suspect_writes_.end() ? block : std::min(block, write->range.start);
  }

  void find_erasable_ranges() {
    std::vector<WalRange>& ranges = scan_.erasable_ranges;
    for (WalPosition block = record_.tail; block < get_scanned_end(); block += io::kBlockSize) {
      const BlockState state = get_block_state(block);
      if (state.has_current ? block < scan_.head : !state.has_damaged) continue;
      if (block < scan_.head && is_unreadable(block)) {
        if (scan_.first_unreadable_position == 0)
          scan_.first_unreadable_position = find_write_start(block);
        continue;
      }
      if (ranges.empty() || ranges.back().end != block) ranges.push_back({.start = block});
      ranges.back().end = block + io::kBlockSize;
    }
  }

  io::File* file_;
  const WalScanOptions& options_;
  ReadErrors& errors_;
  // After an error, the scan reads nothing more, and its result is void.
  Result<> read_result_;
  const WalRecord& record_;
  WalGeometry geometry_;
  AlignedBuffer chunk_;
  WalRange chunk_range_;
  // One for each block from the tail.
  std::vector<BlockState> blocks_;
  // Writes that are not intact, and the gaps between writes, in order.
  std::vector<ScannedWrite> suspect_writes_;
  WalPosition declared_position_;
  // The end of the last block that is not wholly from an earlier lap.
  WalPosition active_end_ = 0;
  WalPosition last_write_end_ = 0;
  bool is_head_recorded_;
  bool has_damage_ = false;
  WalScan scan_;
};

}  // namespace

Result<WalScan> scan_wal(io::Disk& disk, const WalScanOptions& options, ReadErrors& errors) {
  const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, options.path));
  return WalScanner(file.get(), options, errors).scan_ring();
}

}  // namespace vrlog::storage
