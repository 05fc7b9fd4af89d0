#pragma once

#include <boost/endian/conversion.hpp>

#include <bit>

#include "base/result.h"
#include "format/schema.h"
#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

// Limits the array elements of one request, and so the memory that its handling takes.
inline constexpr std::size_t kMaxElementCount = 50'000;

// Decodes Kafka values at one API version. The first error ends the input, so that later reads
// return zeros. Decoded Buffer fields are slices of input, which must outlive the Decoder. A null
// decodes as empty where the field is not optional, and unknown tagged fields are skipped.
class Decoder {
 public:
  Decoder(const Buffer& input, std::size_t position, ApiVersion version, bool is_flexible)
      : input_(input),
        next_(input.begin() + std::min(position, input.size())),
        end_(input.end()),
        version_(version),
        is_flexible_(is_flexible) {}

  // Reuses the capacity of value's strings and vectors.
  template <typename Value>
  void read_value(Value& value) {
    if constexpr (std::same_as<Value, bool>) {
      value = read_as<std::uint8_t>() != 0;
    } else if constexpr (std::integral<Value>) {
      const Bytes bytes = consume_bytes(sizeof(Value));
      value = bytes.empty()
                  ? Value{}
                  : boost::endian::endian_load<Value, sizeof(Value), boost::endian::order::big>(
                        bytes.data());
    } else if constexpr (std::same_as<Value, double>) {
      value = std::bit_cast<double>(read_as<std::uint64_t>());
    } else if constexpr (std::same_as<Value, KafkaError>) {
      read_value(value.value);
    } else if constexpr (std::same_as<Value, Uuid>) {
      read_value(value.high);
      read_value(value.low);
    } else if constexpr (std::convertible_to<Value, std::string_view>) {
      value = read_string(read_length<std::int16_t>());
    } else if constexpr (std::same_as<Value, Buffer>) {
      const Bytes bytes = consume_bytes(std::max<std::int64_t>(read_length<std::int32_t>(), 0));
      value = bytes.empty() ? Buffer() : input_.slice(bytes.data() - input_.data(), bytes.size());
    } else if constexpr (std::same_as<Value, std::optional<std::string>>) {
      const std::int64_t length = read_length<std::int16_t>();
      length < 0 ? value.reset() : void(value = read_string(length));
    } else if constexpr (format::OptionalType<Value>) {
      read_optional(value);
    } else if constexpr (format::CollectionType<Value>) {
      read_elements(value, std::max<std::int64_t>(read_length<std::int32_t>(), 0));
    } else if constexpr (!std::same_as<Value, EncodedPosition>) {
      read_fields(value);
    }
  }

  template <typename Value>
  Value read_as() {
    Value value{};
    read_value(value);
    return value;
  }

  void limit_element_count() { element_budget_ = kMaxElementCount; }
  std::size_t get_position() const { return next_ - input_.data(); }

  // Fails if any read failed. Trailing bytes are no error: Kafka ignores them, and clients send
  // them.
  Result<> get_result() const {
    if (error_cause_ == nullptr) return {};
    return make_error(ErrorCode::kInvalidArgument, "{} at position={} of size={}", error_cause_,
                      error_position_, input_.size());
  }

 private:
  Bytes consume_bytes(std::size_t length) {
    if (length > static_cast<std::size_t>(end_ - next_)) {
      record_error("the message ends inside a value");
      return {};
    }
    return {std::exchange(next_, next_ + length), length};
  }

  std::uint32_t read_varint() {
    std::uint32_t value = 0;
    for (unsigned shift = 0; shift < 32; shift += 7) {
      const auto byte = read_as<std::uint8_t>();
      value |= (byte & 0x7fU) << shift;
      if (byte < 0x80) return value;
    }
    record_error("a varint exceeds 5 bytes");
    return 0;
  }

  // Returns a negative value for null.
  template <typename Length>
  std::int64_t read_length() {
    return is_flexible_ ? std::int64_t{read_varint()} - 1 : read_as<Length>();
  }

  std::string_view read_string(std::int64_t length) {
    if (length > INT16_MAX) record_error("a string exceeds 32767 bytes");
    return to_string_view(consume_bytes(std::max<std::int64_t>(length, 0)));
  }

  template <typename Value>
  void read_optional(std::optional<Value>& value) {
    if constexpr (format::CollectionType<Value>) {
      const std::int64_t count = read_length<std::int32_t>();
      count < 0 ? value.reset() : read_elements(value.emplace(), count);
    } else {
      read_value(value.emplace());
    }
  }

  void read_elements(auto& elements, std::size_t count) {
    if (count > std::min<std::size_t>(end_ - next_, element_budget_)) {
      record_error("an array exceeds the message or the limit of 50000 elements");
      count = 0;
    }
    element_budget_ -= count;
    elements.resize(count);
    for (auto& element : elements) read_value(element);
  }

  template <typename Value>
  void read_fields(Value& value) {
    auto read_field = [&](std::string_view, auto& field, FieldVersions versions = {})
                          __attribute__((always_inline)) {
                            if (versions.tag == kUntagged && versions.contains(version_))
                              read_value(field);
                          };
    Value::visit_fields(value, read_field);
    if (!is_flexible_) return;
    for (std::uint32_t count = read_varint(); count > 0 && error_cause_ == nullptr; --count) {
      read_tagged_field(value);
    }
  }

  template <typename Value>
  [[gnu::cold, gnu::noinline]] void read_tagged_field(Value& value) {
    const std::int64_t tag = read_varint();
    const Bytes content = consume_bytes(read_varint());
    if (content.empty()) return;
    auto read_field = [&](std::string_view, auto& field, FieldVersions versions = {}) {
      if (versions.tag != tag || !versions.contains(version_)) return;
      const std::uint8_t* content_end = std::exchange(next_, content.data());
      read_value(field);
      if (next_ != content_end) record_error("a tagged field differs from its declared size");
    };
    Value::visit_fields(value, read_field);
  }

  [[gnu::cold, gnu::noinline]] void record_error(const char* cause) {
    if (error_cause_ == nullptr) {
      error_cause_ = cause;
      error_position_ = get_position();
    }
    next_ = end_;
  }

  const Buffer& input_;
  const std::uint8_t* next_;
  const std::uint8_t* end_;
  ApiVersion version_;
  bool is_flexible_;
  std::size_t element_budget_ = SIZE_MAX;
  const char* error_cause_ = nullptr;
  std::size_t error_position_ = 0;
};

}  // namespace vrlog::kafka::protocol
