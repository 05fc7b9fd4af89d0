#include "base/buffer.h"

namespace vrlog {

Buffer Buffer::copy_from(Bytes bytes) {
  BufferBuilder builder(bytes.size());
  builder.append(bytes);
  return builder.finish();
}

void BufferBuilder::reserve(std::size_t capacity) {
  if (capacity <= capacity_) return;
  auto larger = std::make_shared_for_overwrite<std::uint8_t[]>(capacity);
  std::copy_n(data(), size_, larger.get());
  data_ = std::move(larger);
  capacity_ = capacity;
}

}  // namespace vrlog
