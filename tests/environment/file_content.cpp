#include "environment/file_content.h"

#include <cstring>

namespace vrlog::environment {

void FileContent::set_size(std::uint64_t size) {
  pages_.resize((size + kPageSize - 1) / kPageSize);
  const std::size_t page_offset = size % kPageSize;
  if (size < size_ && page_offset != 0) {
    write_page(size / kPageSize, page_offset, Bytes(kZeroPage).subspan(page_offset));
  }
  size_ = size;
}

std::size_t FileContent::read_at(std::uint64_t position, MutableBytes output) const {
  if (position >= size_) return 0;
  const std::size_t read_size = std::min<std::uint64_t>(output.size(), size_ - position);
  for (output = output.first(read_size); !output.empty();) {
    const std::size_t page_offset = position % kPageSize;
    const std::size_t length = std::min(output.size(), kPageSize - page_offset);
    const auto& page = pages_[position / kPageSize];
    std::copy_n((page ? *page : kZeroPage).data() + page_offset, length, output.data());
    output = output.subspan(length);
    position += length;
  }
  return read_size;
}

void FileContent::write_at(std::uint64_t position, Bytes bytes) {
  if (!bytes.empty() && position + bytes.size() > size_) set_size(position + bytes.size());
  while (!bytes.empty()) {
    const std::size_t page_offset = position % kPageSize;
    const std::size_t length = std::min(bytes.size(), kPageSize - page_offset);
    write_page(position / kPageSize, page_offset, bytes.first(length));
    bytes = bytes.subspan(length);
    position += length;
  }
}

void FileContent::write_page(std::size_t page_index, std::size_t page_offset, Bytes bytes) {
  std::shared_ptr<Page>& page = pages_[page_index];
  if (!page && std::memcmp(bytes.data(), kZeroPage.data(), bytes.size()) == 0) return;
  if (page.use_count() != 1) {
    page = bytes.size() == kPageSize ? std::make_shared_for_overwrite<Page>()
                                     : std::make_shared<Page>(page ? *page : kZeroPage);
  }
  std::copy_n(bytes.data(), bytes.size(), page->data() + page_offset);
}

void FileContent::share_range(const FileContent& source, std::uint64_t position,
                              std::size_t length) {
  set_size(source.size_);
  for (std::size_t index = position / kPageSize; index * kPageSize < position + length; ++index) {
    pages_[index] = source.pages_[index];
  }
}

}  // namespace vrlog::environment
