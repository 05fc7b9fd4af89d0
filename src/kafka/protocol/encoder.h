#pragma once

#include <boost/endian/conversion.hpp>

#include <bit>

#include "format/schema.h"
#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

// Appends the Kafka encoding of values at one API version to output.
class Encoder {
 public:
  Encoder(BufferBuilder& output, ApiVersion version, bool is_flexible)
      : output_(output), version_(version), is_flexible_(is_flexible) {}

  template <typename Value>
  void write_value(const Value& value) {
    if constexpr (std::same_as<Value, bool>) {
      write_value(static_cast<std::uint8_t>(value));
    } else if constexpr (std::integral<Value>) {
      boost::endian::endian_store<Value, sizeof(Value), boost::endian::order::big>(
          output_.extend(sizeof(Value)), value);
    } else if constexpr (std::same_as<Value, double>) {
      write_value(std::bit_cast<std::uint64_t>(value));
    } else if constexpr (std::same_as<Value, KafkaError>) {
      write_value(value.value);
    } else if constexpr (std::same_as<Value, Uuid>) {
      write_value(value.high);
      write_value(value.low);
    } else if constexpr (std::same_as<Value, EncodedPosition>) {
      value.value = output_.size();
    } else if constexpr (std::convertible_to<Value, std::string_view>) {
      write_string(value);
    } else if constexpr (std::same_as<Value, Buffer>) {
      write_buffer(value);
    } else if constexpr (std::same_as<Value, std::optional<std::string>>) {
      value ? write_value(*value) : write_length<std::int16_t>(-1);
    } else if constexpr (format::OptionalType<Value>) {
      value ? write_value(*value) : write_length<std::int32_t>(-1);
    } else if constexpr (format::CollectionType<Value>) {
      write_length<std::int32_t>(value.size());
      for (const auto& element : value) write_value(element);
    } else {
      write_fields(value);
    }
  }

  // Returns the encoding of value in pieces, in which large Buffer fields are not copied.
  static std::vector<Buffer> encode_chunks(const auto& value, ApiVersion version,
                                           bool is_flexible) {
    std::vector<Buffer> chunks;
    BufferBuilder output;
    Encoder encoder(output, version, is_flexible);
    encoder.chunks_ = &chunks;
    encoder.write_value(value);
    if (!output.empty()) chunks.push_back(output.finish());
    return chunks;
  }

 private:
  static constexpr std::size_t kMinChunkSize = 8192;

  static bool is_utf8_continuation(std::uint8_t byte) { return (byte & 0xc0U) == 0x80; }

  void write_varint(std::uint32_t value) {
    for (; value >= 0x80; value >>= 7U) write_value(static_cast<std::uint8_t>(value | 0x80U));
    write_value(static_cast<std::uint8_t>(value));
  }

  template <typename Length>
  void write_length(std::int64_t length) {
    is_flexible_ ? write_varint(length + 1) : write_value(static_cast<Length>(length));
  }

  void write_string(std::string_view text) {
    // Only text that is derived from a client's string can exceed the limit.
    if (text.size() > INT16_MAX) [[unlikely]] {
      std::size_t size = INT16_MAX;
      while (size > 0 && is_utf8_continuation(text[size])) --size;
      text = text.substr(0, size);
    }
    write_length<std::int16_t>(text.size());
    output_.append(to_bytes(text));
  }

  void write_buffer(const Buffer& buffer) {
    write_length<std::int32_t>(buffer.size());
    if (chunks_ == nullptr || buffer.size() < kMinChunkSize) return output_.append(buffer);
    chunks_->push_back(output_.finish());
    chunks_->push_back(buffer);
  }

  template <typename Field>
  bool has_tagged_value(const Field& value, FieldVersions versions) const {
    if (versions.tag == kUntagged || !versions.contains(version_)) return false;
    if constexpr (format::OptionalType<Field>) return value.has_value();
    if constexpr (format::CollectionType<Field>) return !value.empty();
    return true;
  }

  template <typename Value>
  void write_fields(const Value& value) {
    std::uint32_t tag_count = 0;
    auto write_field = [&](std::string_view, const auto& field, FieldVersions versions = {})
                           __attribute__((always_inline)) {
                             if (versions.tag == kUntagged && versions.contains(version_))
                               write_value(field);
                             tag_count += has_tagged_value(field, versions);
                           };
    Value::visit_fields(value, write_field);
    if (!is_flexible_) return;
    write_varint(tag_count);
    if (tag_count != 0) write_tagged_fields(value);
  }

  template <typename Value>
  [[gnu::cold, gnu::noinline]] void write_tagged_fields(const Value& value) {
    auto write_field = [&](std::string_view, const auto& field, FieldVersions versions = {}) {
      if (!has_tagged_value(field, versions)) return;
      BufferBuilder content;
      Encoder(content, version_, true).write_value(field);
      write_varint(versions.tag);
      write_varint(content.size());
      output_.append(content);
    };
    Value::visit_fields(value, write_field);
  }

  BufferBuilder& output_;
  ApiVersion version_;
  bool is_flexible_;
  std::vector<Buffer>* chunks_ = nullptr;
};

}  // namespace vrlog::kafka::protocol
