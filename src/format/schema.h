#pragma once

#include <boost/describe/enum.hpp>
#include <boost/describe/enumerators.hpp>
#include <boost/mp11/algorithm.hpp>

#include <concepts>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/buffer.h"
#include "format/features.h"
#include "format/version.h"

// A stored or transmitted type declares its fields once:
//
//   struct Example {
//     Op op;
//     std::string note;
//     bool operator==(const Example&) const = default;
//     static void visit_fields(auto& self, auto& field) {
//       field("op", self.op);
//       field("note", self.note, Feature::kNotes);
//     }
//   };
//
// The encoder, decoder, JSON dump and schema fingerprint all derive from that list. A field is an
// integer, bool, StrongInteger, enum, std::string, Buffer, optional, variant, pair, vector, deque,
// ordered set or map, or another type with a field list.
//
// Declare an enum with BOOST_DEFINE_FIXED_ENUM_CLASS or BOOST_DESCRIBE_ENUM. For enumerators added
// after format 1, define `constexpr FormatVersion get_first_version(Enum)` beside the enum. A
// variant alternative added after format 1 goes last and declares `static constexpr FormatVersion
// kFirstVersion`.
//
// A type whose older versions hold some fields in another form defines convert_to_version, which
// returns the value to encode in its place, if any, and convert_from_version, which undoes that
// after decoding.
namespace vrlog::format {

// Adapts callback(name, value, versions) to the three forms of call in a field list.
template <typename Callback>
struct FieldVisitor {
  Callback callback;

  void operator()(std::string_view name, auto& value, VersionRange versions = {}) {
    callback(name, value, versions);
  }
  void operator()(std::string_view name, auto& value, Feature feature) {
    callback(name, value, VersionRange{.min = get_first_version(feature)});
  }
};

template <typename Value, typename Callback>
void for_each_field(Value& value, Callback callback) {
  FieldVisitor<Callback> visitor{std::move(callback)};
  std::remove_const_t<Value>::visit_fields(value, visitor);
}

template <typename Value>
concept StrongIntegerType = requires(Value value) {
  { StrongInteger(value) } -> std::same_as<Value>;
};

template <typename Value>
concept ByteStringType = std::same_as<Value, std::string> || std::same_as<Value, Buffer>;

template <typename Value>
concept OptionalType = std::same_as<Value, std::optional<typename Value::value_type>>;

template <typename Value>
concept VariantType = requires { std::variant_size<Value>::value; };

template <typename Value>
concept PairType = requires { typename Value::first_type; };

// A set or map. Its keys are encoded in increasing order.
template <typename Value>
concept SortedType = requires { typename Value::key_compare; };

template <typename Value>
concept CollectionType =
    !ByteStringType<Value> && (SortedType<Value> || requires(Value value) { value.pop_back(); });

template <typename Value>
concept ConvertedType = requires(const Value value) { value.convert_to_version(kFormat1); };

template <typename Collection>
struct MutableElement {
  using Type = typename Collection::value_type;
};

template <typename Collection>
  requires requires { typename Collection::mapped_type; }
struct MutableElement<Collection> {
  using Type = std::pair<typename Collection::key_type, typename Collection::mapped_type>;
};

// The element type of a collection, with a map's key not const.
template <typename Collection>
using ElementOf = typename MutableElement<Collection>::Type;

template <typename Value>
constexpr bool type_exists_in(FormatVersion version) {
  if constexpr (requires { Value::kFirstVersion; }) return Value::kFirstVersion <= version;
  return true;
}

// Calls callback(name, value) for each enumerator of Enum that exists in version.
template <typename Enum>
constexpr void for_each_enumerator(FormatVersion version, auto callback) {
  boost::mp11::mp_for_each<boost::describe::describe_enumerators<Enum>>([&](auto enumerator) {
    if constexpr (requires { get_first_version(Enum{}); }) {
      if (version < get_first_version(enumerator.value)) return;
    }
    callback(std::string_view(enumerator.name), enumerator.value);
  });
}

// Returns the enumerator's identifier, or an empty string if version has no such enumerator.
template <typename Enum>
constexpr std::string_view get_enumerator_name(Enum value,
                                               FormatVersion version = VersionRange{}.max) {
  std::string_view result;
  for_each_enumerator<Enum>(version, [&](std::string_view name, Enum enumerator) {
    if (enumerator == value) result = name;
  });
  return result;
}

}  // namespace vrlog::format
