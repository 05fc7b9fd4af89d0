#include "storage/record_table.h"

#include "base/probe.h"
#include "storage/aligned_buffer.h"

namespace vrlog::storage {
namespace {

constexpr std::uint64_t kMaxTableSize = kMaxSlotCount * kSlotSize;
// Writing this many unchanged blocks between two changed ones is faster than a second write.
constexpr std::uint32_t kMaxMergedGap = 32;

Result<Buffer> read_copy(io::Disk& disk, const std::string& path, ReadErrors& errors) {
  const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, path));
  if (!file) return Buffer{};
  const std::size_t size =
      std::min(TRY(file->get_size()), kMaxTableSize) / io::kBlockSize * io::kBlockSize;
  if (size == 0) return Buffer{};
  const AlignedBuffer content(size);
  TRY(read_blocks(file.get(), path, 0, content.get_bytes(), errors));
  return content.share_prefix(size);
}

// Returns the content of the file at copy.path, which copy.file is afterwards.
Result<Buffer> reopen_and_read_copy(io::Disk& disk, TableScrub::Copy& copy) {
  const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, copy.path));
  if (!file || TRY(file->get_identity()) != TRY(copy.file->get_identity())) {
    copy.is_damaged = true;
    copy.file = TRY(disk.open_file(copy.path, kDirectWriteOptions));
    TRY(disk.sync_directory(copy.path.substr(0, copy.path.rfind('/'))));
  }
  return read_file_for_scrub(disk, copy.path);
}

}  // namespace

Result<> TableScrub::scrub_copies(io::Disk& disk) {
  for (Copy& copy : copies) {
    const Result<Buffer> content = reopen_and_read_copy(disk, copy);
    for (std::size_t position = 0; content && position < image.size(); position += io::kBlockSize) {
      const Buffer block = image.slice(position, io::kBlockSize);
      if (position + io::kBlockSize <= content->size() &&
          content->slice(position, io::kBlockSize) == block) {
        continue;
      }
      copy.is_damaged = true;
      Result<> written = copy.file->write_at(position, block);
      if (!written && written.error().code != ErrorCode::kNoSpace) return written;
    }
  }
  return {};
}

struct RecordTable::SlotCopy {
  RecordSlot slot;
  format::Envelope envelope;
  Buffer bytes;
};

Result<> RecordBatch::write_copies() const {
  for (const std::shared_ptr<io::File>& file : files) {
    for (const Range& range : ranges) TRY(file->write_at(range.position, range.bytes));
  }
  return {};
}

Result<ChangeTimes> read_change_times(const RecordFiles& files) {
  ChangeTimes times{};
  for (std::size_t copy = 0; copy < files.size(); ++copy)
    times[copy] = TRY(files[copy]->get_times());
  return times;
}

Result<ChangeTimes> RecordTable::read_change_times(io::Disk& disk) const {
  ChangeTimes times{};
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    const std::unique_ptr<io::File> file = TRY(open_direct_reader(disk, get_copy_path(copy)));
    times[copy] = file ? TRY(file->get_times()) : io::FileTimes{.change_time_ns = -1};
  }
  return times;
}

std::string RecordTable::get_copy_path(std::size_t copy) const {
  return fmt::format("{}-{}", prefix_, copy);
}

Result<std::vector<OpenedSlot>> RecordTable::read_slots(io::Disk& disk,
                                                        format::VersionRange versions,
                                                        ReadErrors& errors,
                                                        std::uint32_t used_slot_count) {
  std::array<Buffer, kCopyCount> files;
  std::size_t size = 0;
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    files[copy] = TRY(read_copy(disk, get_copy_path(copy), errors));
    size = std::max(size, files[copy].size());
  }
  std::vector<OpenedSlot> slots(std::max(size, io::kBlockSize) / kSlotSize);
  for (std::uint32_t index = 0; index < slots.size(); ++index) {
    const SlotCopies copies = TRY(decode_copies(files, index, versions));
    slots[index] = choose_copy(copies, index);
    // Any pair has every completed write, so only a slot without one needs an unreadable copy.
    if (!slots[index].content && index < used_slot_count)
      TRY(check_slot_is_lost(copies, index, errors));
  }
  return slots;
}

Result<> RecordTable::check_slot_is_lost(const SlotCopies& copies, std::uint32_t index,
                                         const ReadErrors& errors) const {
  const Error* error = nullptr;
  std::size_t possible_count = 0;
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    const Error* own_error =
        errors.find_error(get_copy_path(copy), index * kSlotSize, (index + 1) * kSlotSize);
    if (own_error != nullptr) error = own_error;
    if (own_error != nullptr || copies[copy]) ++possible_count;
  }
  if (error == nullptr || possible_count < 2) return {};
  return make_error(ErrorCode::kIo,
                    "{}; slot={} has no two readable copies; replace the disk if that persists",
                    error->message, index);
}

Result<RecordTable::SlotCopies> RecordTable::decode_copies(
    const std::array<Buffer, kCopyCount>& files, std::uint32_t index,
    format::VersionRange versions) const {
  SlotCopies copies;
  std::size_t foreign_count = 0;
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    if (files[copy].size() <= index * kSlotSize) continue;
    Buffer bytes = files[copy].slice(index * kSlotSize, kSlotSize);
    format::Envelope envelope;
    std::optional<RecordSlot> slot =
        TRY(decode_stored_frame<RecordSlot>(bytes, get_copy_path(copy), versions, envelope));
    if (!slot || slot->index != index) continue;
    if (slot->table_id == table_id_) {
      copies[copy] = SlotCopy{*std::move(slot), envelope, std::move(bytes)};
    } else if (++foreign_count > kCopyCount / 2) {
      return make_error(ErrorCode::kRefused,
                        "file={} has table_id={:#x}, expected {:#x}: it belongs to another data "
                        "directory or shard; put the original files back, or empty the data "
                        "directory to refill the node from its peers",
                        get_copy_path(copy), slot->table_id, table_id_);
    }
  }
  return copies;
}

OpenedSlot RecordTable::choose_copy(const SlotCopies& copies, std::uint32_t index) {
  const SlotCopy* chosen = nullptr;
  const SlotCopy* newest = nullptr;
  for (const std::optional<SlotCopy>& copy : copies) {
    if (!copy) continue;
    raise_sequence(copy->slot.sequence);
    if (newest == nullptr || copy->slot.sequence > newest->slot.sequence) newest = &*copy;
    const auto equal_count = std::ranges::count_if(copies, [&](const auto& other) {
      return other && other->envelope.checksum == copy->envelope.checksum;
    });
    if (equal_count >= 2 && (chosen == nullptr || copy->slot.sequence > chosen->slot.sequence)) {
      chosen = &*copy;
    }
  }
  if (newest == nullptr) return {};
  // Only a direct successor can be an unfinished write. Any other copy that is not older proves
  // that a completed write is missing from the pair.
  const auto contradicts_chosen = [&](const std::optional<SlotCopy>& copy) {
    return copy && copy->slot.sequence >= chosen->slot.sequence &&
           copy->envelope.checksum != chosen->envelope.checksum &&
           copy->slot.parent != chosen->envelope.checksum;
  };
  if (chosen == nullptr || std::ranges::any_of(copies, contradicts_chosen)) {
    hit_probe<"storage.record_has_no_pair">();
    return {.unconfirmed_content = newest->slot.content, .version = newest->envelope.version};
  }
  // A single successor may be what damage has left of a completed round. If its round was torn
  // instead, opening it only completes that.
  if (newest->slot.sequence > chosen->slot.sequence) {
    hit_probe<"storage.record_successor_opened">();
    chosen = newest;
  }
  std::copy_n(chosen->bytes.data(), kSlotSize, get_slot_bytes(index).data());
  stamps_[index] = {chosen->slot.sequence, chosen->envelope.checksum};
  mark_copies_for_repair(copies, chosen->envelope.checksum, index);
  return {.content = chosen->slot.content, .version = chosen->envelope.version};
}

void RecordTable::mark_copies_for_repair(const SlotCopies& copies, Checksum chosen,
                                         std::uint32_t index) {
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    if (!copies[copy]) {
      damaged_blocks_[copy].insert(index / kSlotsPerBlock);
    } else if (const Checksum checksum = copies[copy]->envelope.checksum; checksum != chosen) {
      const std::optional<SlotCopy>& partner = copies[copy ^ 1U];
      const bool is_split = !partner || partner->envelope.checksum != checksum;
      (is_split ? split_blocks_ : outvoted_blocks_)[copy].insert(index / kSlotsPerBlock);
    }
  }
}

std::size_t RecordTable::count_damaged_copies() const {
  return std::ranges::count_if(damaged_blocks_, [](const auto& blocks) { return !blocks.empty(); });
}

void RecordTable::discard_slots_from(std::uint32_t slot_count) {
  max_file_size_ = slot_count * kSlotSize;
  image_.resize(max_file_size_);
  stamps_.resize(slot_count);
  for (auto* blocks_by_copy : {&damaged_blocks_, &split_blocks_, &outvoted_blocks_}) {
    for (std::set<std::uint32_t>& blocks : *blocks_by_copy) {
      blocks.erase(blocks.lower_bound(slot_count / kSlotsPerBlock), blocks.end());
    }
  }
}

Result<> RecordTable::repair_copies(io::Disk& disk) {
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    files_.push_back(TRY(disk.open_file(get_copy_path(copy), kDirectWriteOptions)));
    if (TRY(files_.back()->get_size()) > max_file_size_)
      TRY(files_.back()->set_size(max_file_size_));
    // The previous process may have ended between a write and its cache flush.
    TRY(files_.back()->sync_data());
  }
  // The pair that was in flight comes first. After it, a torn repair still leaves two equal copies.
  for (auto* blocks_by_copy : {&damaged_blocks_, &split_blocks_, &outvoted_blocks_}) {
    for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
      const std::set<std::uint32_t> blocks = std::exchange((*blocks_by_copy)[copy], {});
      if (blocks.empty()) continue;
      hit_probe<"storage.record_copy_repaired">();
      TRY(RecordBatch{.files = {files_[copy]}, .ranges = copy_ranges(blocks)}.write_copies());
    }
  }
  return {};
}

TableScrub RecordTable::start_scrub(std::uint32_t slot_count) const {
  std::set<std::uint32_t> blocks;
  for (std::uint32_t block = 0; block * kSlotsPerBlock < slot_count; ++block) blocks.insert(block);
  TableScrub scrub{.image = copy_ranges(blocks).front().bytes};
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) {
    scrub.copies.push_back({.path = get_copy_path(copy), .file = files_[copy]});
  }
  return scrub;
}

void RecordTable::finish_scrub(const TableScrub& scrub) {
  for (std::size_t copy = 0; copy < kCopyCount; ++copy) files_[copy] = scrub.copies[copy].file;
}

void RecordTable::put_slot(std::uint32_t index, SlotContent content, FormatVersion version) {
  staged_.insert_or_assign(index, StagedSlot{std::move(content), version});
}

void RecordTable::convert_slots(std::uint32_t slot_count, FormatVersion version) {
  for (std::uint32_t index = 0; index < slot_count; ++index) {
    if (const auto staged = staged_.find(index); staged != staged_.end()) {
      if (!std::holds_alternative<ReplicaRecord>(staged->second.content))
        staged->second.version = version;
      continue;
    }
    const Bytes bytes = get_slot_bytes(index);
    const Result<format::Envelope> envelope = format::parse_envelope(bytes);
    if (!envelope || envelope->version == version) continue;
    const format::Frame frame{*envelope,
                              Buffer::copy_from(bytes.first(envelope->get_frame_size()))};
    SlotContent content = format::decode_frame<RecordSlot>(frame).value().content;
    if (std::holds_alternative<ReplicaRecord>(content)) continue;
    put_slot(index, std::move(content), version);
  }
}

RecordBatch RecordTable::take_batch() {
  CHECK(!has_stale_pair(), "table={} stale_block_count={}", prefix_, stale_blocks_.size());
  return {.files = files_, .ranges = copy_ranges(encode_staged_slots())};
}

RecordBatch RecordTable::take_round(bool should_take_batch) {
  std::set<std::uint32_t> blocks = std::exchange(stale_blocks_, {});
  if (should_take_batch) stale_blocks_ = encode_staged_slots();
  blocks.insert(stale_blocks_.begin(), stale_blocks_.end());
  const std::size_t copy = std::exchange(next_copy_, kPairSize - next_copy_);
  return {.files = {files_[copy], files_[copy + 1]}, .ranges = copy_ranges(blocks)};
}

std::set<std::uint32_t> RecordTable::encode_staged_slots() {
  last_batch_slots_.clear();
  for (const auto& [index, staged] : staged_) last_batch_slots_.push_back(index);
  return encode_slots(std::exchange(staged_, {}));
}

void RecordTable::finish_batch(const ChangeTimes& change_times) {
  for (const std::uint32_t index : std::exchange(last_batch_slots_, {}))
    witness_.record_slot_completion(index, stamps_[index]);
  if (!is_growing_) witness_.record_change_times(change_times);
}

RecordBatch RecordTable::make_free_slots(std::uint32_t first_index, std::uint32_t slot_count,
                                         FormatVersion version) {
  CHECK(first_index % kSlotsPerBlock == 0, "first_index={}", first_index);
  is_growing_ = true;
  std::map<std::uint32_t, StagedSlot> slots;
  for (std::uint32_t index = first_index; index < slot_count; ++index) {
    slots.emplace(index, StagedSlot{FreeSlot{}, version});
  }
  return {.files = files_, .ranges = copy_ranges(encode_slots(std::move(slots)))};
}

std::set<std::uint32_t> RecordTable::encode_slots(std::map<std::uint32_t, StagedSlot> slots) {
  if (!slots.empty()) witness_.record_batch_start(++sequence_);
  std::set<std::uint32_t> blocks;
  for (auto& [index, staged] : slots) {
    const MutableBytes bytes = get_slot_bytes(index);
    // A slot that was never written is all zeros.
    const Checksum parent = bytes[0] == 0 ? Checksum{} : format::parse_envelope(bytes)->checksum;
    const Buffer frame = format::encode_frame(
        RecordSlot{table_id_, index, sequence_, parent, std::move(staged.content)}, staged.version);
    CHECK(frame.size() <= kSlotSize, "slot index={} size={}", index, frame.size());
    std::fill(std::copy_n(frame.data(), frame.size(), bytes.begin()), bytes.end(), 0);
    stamps_[index] = {sequence_, format::parse_envelope(frame).value().checksum};
    blocks.insert(index / kSlotsPerBlock);
  }
  return blocks;
}

std::vector<RecordBatch::Range> RecordTable::copy_ranges(
    const std::set<std::uint32_t>& blocks) const {
  std::vector<RecordBatch::Range> ranges;
  for (auto block = blocks.begin(); block != blocks.end();) {
    const std::size_t first = *block;
    std::size_t last = first;
    for (; block != blocks.end() && *block <= last + kMaxMergedGap; ++block) last = *block;
    const std::size_t size = (last + 1 - first) * io::kBlockSize;
    const AlignedBuffer bytes(size);
    std::copy_n(&image_[first * io::kBlockSize], size, bytes.get_bytes().data());
    ranges.push_back({first * io::kBlockSize, bytes.share_prefix(size)});
  }
  return ranges;
}

MutableBytes RecordTable::get_slot_bytes(std::uint32_t index) {
  image_.resize(std::max(image_.size(), ((index / kSlotsPerBlock) + 1) * io::kBlockSize));
  stamps_.resize(image_.size() / kSlotSize);
  return MutableBytes(image_).subspan(index * kSlotSize, kSlotSize);
}

}  // namespace vrlog::storage
