#pragma once

#include <map>
#include <string>

#include "format/envelope.h"
#include "format/json.h"
#include "format/sample.h"

namespace vrlog::format {

// Returns the canonical text of Value's layout at version: its field names, types and enumerators.
template <typename Value>
std::string describe_type(FormatVersion version) {
  std::string text;
  if constexpr (std::same_as<Value, bool>) {
    text = "bool";
  } else if constexpr (std::integral<Value>) {
    text = std::is_signed_v<Value> ? "int" : "uint";
    text += std::to_string(8 * sizeof(Value));
  } else if constexpr (std::is_enum_v<Value>) {
    text = describe_type<std::underlying_type_t<Value>>(version) + " enum{";
    for_each_enumerator<Value>(version, [&](std::string_view name, Value value) {
      text += std::string(name) + '=' + std::to_string(static_cast<std::int64_t>(value)) + ';';
    });
    text += '}';
  } else if constexpr (StrongIntegerType<Value>) {
    text = describe_type<decltype(Value::value)>(version);
  } else if constexpr (ByteStringType<Value>) {
    text = "bytes";
  } else if constexpr (OptionalType<Value>) {
    text = describe_type<typename Value::value_type>(version) + '?';
  } else if constexpr (VariantType<Value>) {
    text = "variant{";
    boost::mp11::mp_for_each<boost::mp11::mp_iota<std::variant_size<Value>>>([&](auto index) {
      using Alternative = std::variant_alternative_t<index, Value>;
      if (type_exists_in<Alternative>(version)) text += describe_type<Alternative>(version) + ';';
    });
    text += '}';
  } else if constexpr (PairType<Value>) {
    text = "pair{";
    text += describe_type<typename Value::first_type>(version) + ';';
    text += describe_type<typename Value::second_type>(version) + '}';
  } else if constexpr (CollectionType<Value>) {
    text = describe_type<ElementOf<Value>>(version) + "[]";
  } else {
    const Value value{};
    text = "struct{";
    for_each_field(value,
                   [&]<typename Field>(std::string_view name, const Field&, VersionRange versions) {
                     if (!versions.contains(version)) return;
                     text += std::string(name) + ':' + describe_type<Field>(version) + ';';
                   });
    text += '}';
  }
  return text;
}

// Every top-level type that a build stores or sends. Each library adds its own types in a function
// `register_schemas(format::Catalog&)`, declared in its schemas.h.
class Catalog {
 public:
  struct Schema {
    // Absent for a type that is only encoded inside another one, such as an entry body.
    std::optional<FrameType> frame_type;
    bool (*exists_in)(FormatVersion) = nullptr;
    std::string (*describe_layout)(FormatVersion) = nullptr;
    Result<nlohmann::json> (*dump_body)(const Buffer&, FormatVersion) = nullptr;
    // Decodes a body and encodes the value again. Exact decoding makes the result equal the input.
    Result<Buffer> (*reencode_body)(const Buffer&, FormatVersion) = nullptr;
    std::vector<Buffer> (*encode_samples)(FormatVersion) = nullptr;
  };

  // name is part of the fingerprint, such as "vsr.Prepare".
  template <typename Value>
  void add_type(const std::string& name) {
    Schema schema{.exists_in = type_exists_in<Value>, .describe_layout = describe_type<Value>};
    if constexpr (requires { Value::kFrameType; }) schema.frame_type = Value::kFrameType;
    schema.dump_body = [](const Buffer& body, FormatVersion version) -> Result<nlohmann::json> {
      return dump_json(TRY(decode_value<Value>(body, version)), version);
    };
    schema.reencode_body = [](const Buffer& body, FormatVersion version) -> Result<Buffer> {
      return encode_value(TRY(decode_value<Value>(body, version)), version);
    };
    schema.encode_samples = encode_samples<Value>;
    add_schema(name, schema);
  }

  const std::map<std::string, Schema>& get_schemas() const { return schemas_; }

  // Returns one line for each type that exists in version, ordered by name.
  std::string describe_version(FormatVersion version) const;

  // Two builds agree on what version means if, and only if, their fingerprints are equal.
  Checksum compute_fingerprint(FormatVersion version) const;

 private:
  void add_schema(const std::string& name, const Schema& schema);

  std::map<std::string, Schema> schemas_;
};

}  // namespace vrlog::format
