#include "storage/segment/saved_pages.h"

#include <absl/strings/numbers.h>

#include <boost/endian/conversion.hpp>

#include "storage/files.h"

namespace vrlog::storage {
namespace {

// An entry is the position at which the saved bytes end, and then the page up to that position.
constexpr std::size_t kEntryHeaderSize = 8;
constexpr std::size_t kEntrySize = 2 * io::kBlockSize;
constexpr io::OpenOptions kWriteOptions{.is_writable = true, .should_create = true};

std::uint64_t get_page_start(std::uint64_t position) {
  return position - (position % io::kBlockSize);
}

std::string get_extension(const std::string& path) { return path.substr(path.rfind('.')); }

Result<> write_entry(io::File& file, std::uint64_t entry_position, std::uint64_t page_position,
                     Bytes page) {
  BufferBuilder entry(kEntryHeaderSize + page.size());
  boost::endian::store_little_u64(entry.extend(kEntryHeaderSize), page_position + page.size());
  entry.append(page);
  return file.write_at(entry_position, entry);
}

// Returns patch without the leading and trailing bytes that the file already has.
SegmentPatch trim_patch(BlockScanner& scanner, SegmentPatch patch) {
  const Bytes stored = scanner.read_bytes(patch.position, patch.bytes.size());
  if (scanner.has_read_error(patch.position, patch.position + patch.bytes.size())) return patch;
  const std::size_t start = std::ranges::mismatch(patch.bytes, stored).in1 - patch.bytes.begin();
  std::size_t end = patch.bytes.size();
  while (end > start && end <= stored.size() && patch.bytes[end - 1] == stored[end - 1]) --end;
  return {patch.position + start, patch.bytes.subspan(start, end - start), patch.is_complete};
}

// Returns the whole pages that patch touches. The kernel would read a page to write a part of it.
Buffer build_pages(BlockScanner& scanner, const SegmentPatch& patch) {
  const std::uint64_t start = get_page_start(patch.position);
  const std::size_t size =
      get_page_start(patch.position + patch.bytes.size() - 1) + io::kBlockSize - start;
  const Bytes stored = scanner.read_bytes(start, size);
  BufferBuilder pages(size);
  std::fill_n(pages.extend(size), size, 0);
  std::copy_n(stored.data(), std::min(stored.size(), size), pages.data());
  std::ranges::copy(patch.bytes, pages.data() + (patch.position - start));
  return pages.finish();
}

bool discards_unreadable_bytes(const BlockScanner& scanner, const SegmentPatch& patch) {
  const std::uint64_t end = patch.position + patch.bytes.size();
  return scanner.has_read_error(get_page_start(patch.position),
                                patch.is_complete ? patch.position : end) ||
         scanner.has_read_error(end, get_page_start(end - 1) + io::kBlockSize);
}

// Adds the first and last of pages to the entries that an interrupted patch has left in file.
Result<> save_outer_pages(io::File& file, std::uint64_t position, Bytes pages) {
  const std::uint64_t end = (TRY(file.get_size()) + kEntrySize - 1) / kEntrySize * kEntrySize;
  TRY(write_entry(file, end, position, pages.first(io::kBlockSize)));
  if (pages.size() > io::kBlockSize) {
    TRY(write_entry(file, end + kEntrySize, position + pages.size() - io::kBlockSize,
                    pages.last(io::kBlockSize)));
  }
  return make_error_final(file.sync_data());
}

}  // namespace

std::optional<Buffer> SavedPage::apply_to(Bytes content, std::uint64_t start) const {
  const std::uint64_t first = std::max(position, start);
  const std::uint64_t end = std::min(position + bytes.size(), start + content.size());
  if (first >= end) return std::nullopt;
  const Bytes overlap = Bytes(bytes).subspan(first - position, end - first);
  if (std::ranges::equal(overlap, content.subspan(first - start, overlap.size())))
    return std::nullopt;
  BufferBuilder result(content.size());
  result.append(content);
  std::ranges::copy(overlap, result.data() + (first - start));
  return result.finish();
}

void LastPage::append_bytes(Bytes bytes) {
  const std::size_t size = (bytes_.size() + bytes.size()) % io::kBlockSize;
  position_ += bytes_.size() + bytes.size() - size;
  if (size <= bytes.size()) {
    bytes_.clear();
    bytes = bytes.last(size);
  }
  bytes_.reserve(size);
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
}

Result<> LastPage::save_copy(io::Disk& disk, const SegmentName& name) const {
  if (bytes_.empty()) return {};
  const std::unique_ptr<io::File> copy = TRY(disk.open_file(name.get_tail_path(), kWriteOptions));
  if (TRY(copy->get_size()) == 0) TRY(make_error_final(disk.sync_directory(name.directory)));
  TRY(write_entry(*copy, 0, position_, bytes_));
  return make_error_final(copy->sync_data());
}

std::vector<SavedPage> read_saved_pages(io::Disk& disk, const SegmentName& name) {
  std::vector<SavedPage> pages;
  for (const std::string& path : {name.get_tail_path(), name.get_patch_path()}) {
    const Buffer content = read_file(disk, path).value_or(Buffer());
    for (std::size_t start = kEntryHeaderSize; start < content.size(); start += kEntrySize) {
      const std::uint64_t end =
          boost::endian::load_little_u64(content.data() + start - kEntryHeaderSize);
      const std::uint64_t position = get_page_start(end - 1);
      pages.push_back(
          {position, content.slice(start, std::min(end - position, content.size() - start))});
    }
  }
  return pages;
}

void remove_expired_pages(io::Disk& disk, const SegmentName& first_retained) {
  const Result<std::vector<std::string>> file_names = list_names(disk, first_retained.directory);
  if (!file_names) return;
  const std::string tail_extension = get_extension(first_retained.get_tail_path());
  const std::string patch_extension = get_extension(first_retained.get_patch_path());
  for (const std::string& file_name : *file_names) {
    if (!file_name.ends_with(tail_extension) && !file_name.ends_with(patch_extension)) continue;
    Offset base_offset;
    if (absl::SimpleAtoi(file_name.substr(0, file_name.find('.')), &base_offset.value) &&
        base_offset < first_retained.base_offset) {
      (void)disk.remove_path(fmt::format("{}/{}", first_retained.directory, file_name));
    }
  }
}

Result<> patch_segment(io::Disk& disk, const SegmentName& name, BlockScanner& scanner,
                       SegmentPatch patch) {
  patch = trim_patch(scanner, patch);
  if (patch.bytes.empty()) return {};
  const std::uint64_t position = get_page_start(patch.position);
  const Buffer pages = build_pages(scanner, patch);
  const std::unique_ptr<io::File> file = TRY(disk.open_file(name.get_data_path(), kWriteOptions));
  const std::unique_ptr<io::File> copy = TRY(disk.open_file(name.get_patch_path(), kWriteOptions));
  const std::uint64_t previous_copy_size = TRY(copy->get_size());
  const auto release_pages = [&] {
    return previous_copy_size > 0 ? copy->set_size(previous_copy_size)
                                  : remove_tree(disk, name.get_patch_path());
  };
  Result<> prepared = save_outer_pages(*copy, position, pages);
  if (prepared && discards_unreadable_bytes(scanner, patch))
    prepared = scanner.confirm_bad_blocks(disk, name.get_patch_path());
  if (!prepared) return release_pages().and_then([&] { return prepared; });
  TRY(make_error_final(disk.sync_directory(name.directory)));
  const std::uint64_t size = std::max(TRY(file->get_size()), patch.position + patch.bytes.size());
  TRY(file->write_at(position, pages));
  if (position + pages.size() > size) TRY(file->set_size(size));
  TRY(make_error_final(file->sync_data()));
  return release_pages();
}

}  // namespace vrlog::storage
