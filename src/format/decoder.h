#pragma once

#include <boost/endian/conversion.hpp>

#include "base/result.h"
#include "format/schema.h"

namespace vrlog::format {

// Decodes values at one format version, exactly. The first error ends the input, so that later
// reads return zeros; finish() reports it. Decoded Buffer fields are slices of input, which must
// outlive the Decoder.
class Decoder {
 public:
  Decoder(const Buffer& input, FormatVersion version, std::size_t position = 0)
      : input_(input), version_(version), position_(position) {}

  template <typename Value>
  void read_value(Value& value) {
    if constexpr (std::same_as<Value, bool>) {
      const auto byte = read_as<std::uint8_t>();
      if (byte > 1) record_error("invalid boolean", byte);
      value = byte == 1;
    } else if constexpr (std::integral<Value>) {
      value = consume_bytes(sizeof(Value))
                  ? boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::little>(
                        input_.data() + position_ - sizeof(Value))
                  : Value{};
    } else if constexpr (std::is_enum_v<Value>) {
      const auto integer = read_as<std::underlying_type_t<Value>>();
      value = static_cast<Value>(integer);
      if (get_enumerator_name(value, version_).empty()) record_error("unknown enum value", integer);
    } else if constexpr (StrongIntegerType<Value>) {
      read_value(value.value);
    } else if constexpr (std::same_as<Value, Buffer>) {
      const std::size_t length = read_length();
      value = input_.slice(position_, length);
      position_ += length;
    } else if constexpr (std::same_as<Value, std::string>) {
      value = to_string_view(read_as<Buffer>());
    } else if constexpr (OptionalType<Value>) {
      value.reset();
      if (read_as<bool>()) value = read_as<typename Value::value_type>();
    } else if constexpr (VariantType<Value>) {
      read_variant(value);
    } else if constexpr (PairType<Value>) {
      read_value(value.first);
      read_value(value.second);
    } else if constexpr (CollectionType<Value>) {
      read_collection(value);
    } else {
      read_fields(value);
      if constexpr (ConvertedType<Value>) value.convert_from_version(version_);
    }
  }

  bool has_failed() const { return error_.has_value(); }
  // Fails if any read failed or if input has trailing bytes.
  Result<> finish();

 private:
  template <typename Value>
  Value read_as() {
    Value value{};
    read_value(value);
    return value;
  }

  template <typename Variant>
  void read_variant(Variant& variant) {
    const auto index = read_as<std::uint8_t>();
    bool is_known = false;
    if (index < std::variant_size_v<Variant>) {
      boost::mp11::mp_with_index<std::variant_size_v<Variant>>(index, [&](auto constant) {
        is_known = type_exists_in<std::variant_alternative_t<constant, Variant>>(version_);
        if (is_known) read_value(variant.template emplace<constant>());
      });
    }
    if (!is_known) record_error("unknown variant index", index);
  }

  template <typename Collection>
  void read_collection(Collection& collection) {
    collection.clear();
    for (std::size_t count = read_length(); count > 0 && !error_; --count) {
      if constexpr (SortedType<Collection>) {
        const auto [iterator, is_new] = collection.insert(read_as<ElementOf<Collection>>());
        if (!is_new || std::next(iterator) != collection.end()) {
          record_error("key out of order at index", collection.size() - 1);
        }
      } else {
        collection.push_back(read_as<ElementOf<Collection>>());
      }
    }
  }

  void read_fields(auto& value) {
    for_each_field(
        value, [this]<typename Field>(std::string_view name, Field& field, VersionRange versions) {
          field_name_ = name;
          if (versions == VersionRange{} || versions.contains(version_)) {
            read_value(field);
          } else {
            field = Field{};
          }
        });
  }

  bool consume_bytes(std::size_t length) {
    if (length > input_.size() - position_) {
      record_error("input ends inside a value of size", length);
      return false;
    }
    position_ += length;
    return true;
  }

  // Returns a byte or element count that is at most the number of remaining bytes.
  std::size_t read_length();
  [[gnu::cold]] void record_error(std::string_view cause, std::uint64_t value);

  const Buffer& input_;
  FormatVersion version_;
  std::size_t position_;
  std::string_view field_name_;
  std::optional<Error> error_;
};

// Decodes one value that has no envelope and occupies all of input from position.
template <typename Value>
Result<Value> decode_value(const Buffer& input, FormatVersion version, std::size_t position = 0) {
  Decoder decoder(input, version, position);
  Value value{};
  decoder.read_value(value);
  TRY(decoder.finish());
  return value;
}

}  // namespace vrlog::format
