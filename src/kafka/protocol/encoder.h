#pragma once

#include <boost/endian/conversion.hpp>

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
    } else if constexpr (std::same_as<Value, KafkaError>) {
      write_value(value.value);
    } else if constexpr (std::same_as<Value, Uuid>) {
      write_value(value.high);
      write_value(value.low);
    } else if constexpr (std::same_as<Value, EncodedPosition>) {
      value.value = output_.size();
    } else if constexpr (std::convertible_to<Value, std::string_view>) {
      // Only an error message that quotes a client's string can exceed the limit.
      write_bytes<std::int16_t>(to_bytes(std::string_view(value).substr(0, INT16_MAX)));
    } else if constexpr (std::same_as<Value, Buffer>) {
      write_bytes<std::int32_t>(value);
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

 private:
  void write_varint(std::uint32_t value) {
    for (; value >= 0x80; value >>= 7U) write_value(static_cast<std::uint8_t>(value | 0x80U));
    write_value(static_cast<std::uint8_t>(value));
  }

  template <typename Length>
  void write_length(std::int64_t length) {
    is_flexible_ ? write_varint(length + 1) : write_value(static_cast<Length>(length));
  }

  template <typename Length>
  void write_bytes(Bytes bytes) {
    write_length<Length>(bytes.size());
    output_.append(bytes);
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
  [[gnu::cold]] void write_tagged_fields(const Value& value) {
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
};

}  // namespace vrlog::kafka::protocol
