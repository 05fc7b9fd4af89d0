#include "base/buffer.h"

#include "base/memory.h"

namespace vrlog {

Buffer Buffer::copy_from(Bytes bytes) {
  BufferBuilder builder(bytes.size());
  builder.append(bytes);
  return builder.finish();
}

void BufferBuilder::reserve(std::size_t capacity) {
  if (capacity <= capacity_) return;
  auto larger = allocate_bytes(capacity);
  std::copy_n(data(), size_, larger.get());
  data_ = std::move(larger);
  capacity_ = capacity;
}

}  // namespace vrlog
