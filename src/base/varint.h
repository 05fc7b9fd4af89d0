#pragma once

#include <bit>

#include "base/buffer.h"

// Unsigned LEB128 integers, and signed differences in zigzag form.
namespace vrlog {

inline constexpr std::size_t kMaxVarintSize = 10;

constexpr std::uint64_t encode_zigzag(std::uint64_t value) {
  return (value << 1U) ^ -(value >> 63U);
}
constexpr std::uint64_t decode_zigzag(std::uint64_t value) { return (value >> 1U) ^ -(value & 1U); }
constexpr std::size_t get_varint_size(std::uint64_t value) {
  return (std::bit_width(value | 1U) + 6) / 7;
}

struct VarintWriter {
  std::uint8_t* position = nullptr;

  void write_varint(std::uint64_t value) {
    for (; value >= 0x80; value >>= 7U) *position++ = value | 0x80U;
    *position++ = value;
  }
  void write_difference(std::uint64_t value, std::uint64_t base) {
    write_varint(encode_zigzag(value - base));
  }
  void write_bytes(Bytes bytes) { position = std::copy_n(bytes.data(), bytes.size(), position); }
};

struct VarintReader {
  Bytes rest;
  bool has_failed = false;

  // Accepts only the shortest encoding of a value, which is the one that VarintWriter restores.
  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < std::min<std::size_t>(rest.size(), 10); ++index) {
      const std::uint64_t byte = rest[index];
      value |= (byte & 0x7fU) << (7 * index);
      if (byte >= 0x80) continue;
      has_failed |= index > 0 && (byte == 0 || (index == 9 && byte > 1));
      rest = rest.subspan(index + 1);
      return value;
    }
    has_failed = true;
    return 0;
  }
  std::int64_t read_difference(std::uint64_t base) {
    return static_cast<std::int64_t>(base + decode_zigzag(read_varint()));
  }
  Bytes read_bytes(std::uint64_t size) {
    has_failed |= size > rest.size();
    return has_failed ? Bytes() : std::exchange(rest, rest.subspan(size)).first(size);
  }
};

}  // namespace vrlog
