#pragma once

#include <boost/endian/conversion.hpp>

#include "base/result.h"
#include "format/schema.h"

namespace vrlog::format {

// Returns whether two values of a schema type are equal, field by field.
template <typename Value>
bool have_equal_encoding(const Value& left, const Value& right);

// An Encoder output that counts bytes and stores none.
struct ByteCounter {
  std::size_t size = 0;

  void append(Bytes bytes) { size += bytes.size(); }
};

// Appends the encoding of values at one format version to output. docs/internals/formats.md gives
// the layout.
template <typename Output>
class Encoder {
 public:
  Encoder(Output& output, FormatVersion version) : output_(output), version_(version) {}

  template <typename Value>
  void write_value(const Value& value) {
    if constexpr (std::same_as<Value, bool>) {
      write_value(static_cast<std::uint8_t>(value));
    } else if constexpr (std::integral<Value>) {
      const Value little_endian = boost::endian::native_to_little(value);
      output_.append({reinterpret_cast<const std::uint8_t*>(&little_endian), sizeof(Value)});
    } else if constexpr (std::is_enum_v<Value>) {
      if (get_enumerator_name(value, version_).empty()) unrepresentable_ = "an enum value";
      write_value(static_cast<std::underlying_type_t<Value>>(value));
    } else if constexpr (StrongIntegerType<Value>) {
      write_value(value.value);
    } else if constexpr (ByteStringType<Value>) {
      write_length(value.size());
      output_.append({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
    } else if constexpr (OptionalType<Value>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (VariantType<Value>) {
      write_variant(value);
    } else if constexpr (PairType<Value>) {
      write_value(value.first);
      write_value(value.second);
    } else if constexpr (CollectionType<Value>) {
      write_length(value.size());
      for (const auto& element : value) write_value(element);
    } else if constexpr (ConvertedType<Value>) {
      const auto converted = value.convert_to_version(version_);
      converted ? write_fields(*converted) : write_fields(value);
    } else {
      write_fields(value);
    }
  }

  // Fails if a value that was written does not exist in the format version.
  Result<> get_result() const {
    if (unrepresentable_.empty()) return {};
    return make_error(ErrorCode::kUnsupportedVersion, "format version={} cannot hold {}", version_,
                      unrepresentable_);
  }

 private:
  void write_length(std::size_t length) {
    if (length > UINT32_MAX) unrepresentable_ = "a length above 2^32 - 1";
    write_value(static_cast<std::uint32_t>(length));
  }

  void write_variant(const auto& variant) {
    write_value(static_cast<std::uint8_t>(variant.index()));
    std::visit(
        [this]<typename Alternative>(const Alternative& alternative) {
          if (!type_exists_in<Alternative>(version_)) unrepresentable_ = "a variant alternative";
          this->write_value(alternative);
        },
        variant);
  }

  template <typename Value>
  void write_fields(const Value& value) {
    for_each_field(value, [this]<typename Field>(std::string_view name, const Field& field,
                                                 VersionRange versions) {
      if (versions == VersionRange{} || versions.contains(version_)) {
        this->write_value(field);
      } else if (!have_equal_encoding(field, Field{})) {
        unrepresentable_ = name;
      }
    });
  }

  Output& output_;
  FormatVersion version_;
  std::string_view unrepresentable_;
};

template <typename Value>
std::size_t get_encoded_size(const Value& value, FormatVersion version) {
  ByteCounter counter;
  Encoder(counter, version).write_value(value);
  return counter.size;
}

// Appends value to output, with no envelope. A field that version lacks must be zero or empty.
template <typename Value>
Result<> append_value(BufferBuilder& output, const Value& value, FormatVersion version) {
  Encoder encoder(output, version);
  encoder.write_value(value);
  return encoder.get_result();
}

// Encodes value with no envelope. The caller guarantees that version can hold it.
template <typename Value>
Buffer encode_value(const Value& value, FormatVersion version) {
  BufferBuilder output(get_encoded_size(value, version));
  const Result<> result = append_value(output, value, version);
  CHECK(result, "{}", result.error().message);
  return output.finish();
}

template <typename Value>
bool have_equal_encoding(const Value& left, const Value& right) {
  return encode_value(left, VersionRange{}.max) == encode_value(right, VersionRange{}.max);
}

}  // namespace vrlog::format
