#pragma once

#include "base/buffer.h"

namespace vrlog {

// Returns pieces as one Buffer, with no copy if there is only one.
inline Buffer concatenate_buffers(std::span<const Buffer> pieces) {
  if (pieces.size() == 1) return pieces.front();
  std::size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  BufferBuilder output(size);
  for (const Buffer& piece : pieces) output.append(piece);
  return output.finish();
}

}  // namespace vrlog
