#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "base/check.h"

namespace vrlog {

using Bytes = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;

inline Bytes to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view to_string_view(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Immutable, reference-counted bytes. Copies and slices share one allocation and keep all of it
// alive. A Buffer may be passed to another thread.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<const std::uint8_t[]> data, std::size_t size)
      : data_(std::move(data)), size_(size) {}

  static Buffer copy_from(Bytes bytes);

  const std::uint8_t* data() const { return data_.get(); }
  std::size_t size() const { return data_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  const std::uint8_t* begin() const { return data(); }
  const std::uint8_t* end() const { return data() + size(); }

  Buffer slice(std::size_t position, std::size_t length) const {
    CHECK(position <= size() && length <= size() - position, "position={} length={} size={}",
          position, length, size());
    return {std::shared_ptr<const std::uint8_t[]>(data_, data() + position), length};
  }

  bool operator==(const Buffer& other) const { return std::ranges::equal(*this, other); }

 private:
  std::shared_ptr<const std::uint8_t[]> data_;
  std::size_t size_ = 0;
};

// A growable byte array that becomes a Buffer without a copy.
class BufferBuilder {
 public:
  BufferBuilder() = default;
  explicit BufferBuilder(std::size_t capacity) { reserve(capacity); }
  BufferBuilder(BufferBuilder&& other) noexcept { *this = std::move(other); }
  BufferBuilder& operator=(BufferBuilder&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  std::uint8_t* data() const { return data_.get(); }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::uint8_t* begin() const { return data(); }
  std::uint8_t* end() const { return data() + size_; }

  void reserve(std::size_t capacity);

  // Appends length uninitialized bytes. The result is valid until the next call that appends.
  std::uint8_t* extend(std::size_t length) {
    if (length > capacity_ - size_) reserve(std::max(size_ + length, (2 * capacity_) + 64));
    size_ += length;
    return end() - length;
  }

  void append(Bytes bytes) { std::copy_n(bytes.data(), bytes.size(), extend(bytes.size())); }
  void truncate(std::size_t size) { size_ = std::min(size_, size); }

  // Returns the content and leaves the builder empty.
  Buffer finish() {
    capacity_ = 0;
    return {std::move(data_), std::exchange(size_, 0)};
  }

 private:
  std::shared_ptr<std::uint8_t[]> data_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace vrlog
