#pragma once

#include <algorithm>
#include <vector>

#include "base/checksum.h"
#include "format/encoder.h"

namespace vrlog::format {

// Generates the values of the golden corpus. A field's value depends only on its path and on
// sample_index, so all builds that agree on a version generate equal values for it. Changing the
// generator therefore invalidates the corpus of every release.
class SampleGenerator {
 public:
  SampleGenerator(FormatVersion version, std::uint64_t sample_index)
      : version_(version), sample_index_(sample_index) {}

  template <typename Value>
  Value generate_value(Checksum path = {}) {
    Value value{};
    if constexpr (std::same_as<Value, bool>) {
      value = choose_index(path, 2) == 1;
    } else if constexpr (std::integral<Value>) {
      value = static_cast<Value>(path.value + sample_index_);
    } else if constexpr (std::is_enum_v<Value>) {
      std::vector<Value> values;
      for_each_enumerator<Value>(version_, [&](auto, Value other) { values.push_back(other); });
      value = values[choose_index(path, values.size())];
    } else if constexpr (StrongIntegerType<Value>) {
      value.value = generate_value<decltype(Value::value)>(path);
    } else if constexpr (std::same_as<Value, std::string>) {
      value = std::to_string(generate_value<std::uint8_t>(path));
    } else if constexpr (std::same_as<Value, Buffer>) {
      value = Buffer::copy_from(to_bytes(generate_value<std::string>(path)));
    } else if constexpr (OptionalType<Value>) {
      if (sample_index_ > 0) value = generate_value<typename Value::value_type>(path);
    } else if constexpr (VariantType<Value>) {
      fill_variant(value, path);
    } else if constexpr (PairType<Value>) {
      value.first = generate_value<typename Value::first_type>(extend_path(path, "first"));
      value.second = generate_value<typename Value::second_type>(extend_path(path, "second"));
    } else if constexpr (CollectionType<Value>) {
      if (sample_index_ > 0) add_element(value, path);
      if (sample_index_ == 1) add_element(value, path + 1);
    } else {
      for_each_field(value, [&]<typename Field>(auto name, Field& field, VersionRange versions) {
        if (versions.contains(version_)) field = generate_value<Field>(extend_path(path, name));
      });
    }
    return value;
  }

  // The most alternatives of any variant in the generated values.
  std::size_t get_max_alternative_count() const { return max_alternative_count_; }

 private:
  static Checksum extend_path(Checksum path, std::string_view name) {
    return compute_checksum(to_bytes(name), path);
  }

  std::size_t choose_index(Checksum path, std::size_t count) const {
    return ((path.value % count) + sample_index_) % count;
  }

  template <typename Collection>
  void add_element(Collection& collection, Checksum path) {
    collection.insert(collection.end(), generate_value<ElementOf<Collection>>(path));
  }

  template <typename... Alternatives>
  void fill_variant(std::variant<Alternatives...>& variant, Checksum path) {
    const std::size_t count = (std::size_t{type_exists_in<Alternatives>(version_)} + ...);
    max_alternative_count_ = std::max(max_alternative_count_, count);
    boost::mp11::mp_with_index<sizeof...(Alternatives)>(choose_index(path, count), [&](auto index) {
      using Alternative = std::variant_alternative_t<index, std::variant<Alternatives...>>;
      variant.template emplace<index>(this->generate_value<Alternative>(path));
    });
  }

  FormatVersion version_;
  std::uint64_t sample_index_;
  std::size_t max_alternative_count_ = 1;
};

// Returns encoded values: one with empty collections and optionals, and then enough filled ones to
// hold every alternative of the outermost variants.
template <typename Value>
std::vector<Buffer> encode_samples(FormatVersion version) {
  std::vector<Buffer> samples;
  for (std::size_t last_index = 1; samples.size() <= last_index;) {
    SampleGenerator generator(version, samples.size());
    samples.push_back(encode_value(generator.generate_value<Value>(), version));
    last_index = std::max(last_index, generator.get_max_alternative_count());
  }
  return samples;
}

}  // namespace vrlog::format
