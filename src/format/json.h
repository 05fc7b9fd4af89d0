#pragma once

#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include "format/schema.h"

namespace vrlog::format {

// Returns value as JSON, with the fields that exist in version. A Buffer becomes hexadecimal text,
// and a map an array of [key, value] pairs.
template <typename Value>
nlohmann::json dump_json(const Value& value, FormatVersion version = kSupportedVersions.max) {
  if constexpr (std::integral<Value> || std::same_as<Value, std::string>) {
    return value;
  } else if constexpr (std::is_enum_v<Value>) {
    return get_enumerator_name(value, version);
  } else if constexpr (StrongIntegerType<Value>) {
    return value.value;
  } else if constexpr (std::same_as<Value, Buffer>) {
    return absl::BytesToHexString(std::string(to_string_view(value)));
  } else if constexpr (OptionalType<Value>) {
    return value ? dump_json(*value, version) : nlohmann::json();
  } else if constexpr (VariantType<Value>) {
    const auto dump_alternative = [&](const auto& inner) { return dump_json(inner, version); };
    return {{"index", value.index()}, {"value", std::visit(dump_alternative, value)}};
  } else if constexpr (PairType<Value>) {
    return nlohmann::json::array(
        {dump_json(value.first, version), dump_json(value.second, version)});
  } else if constexpr (CollectionType<Value>) {
    auto array = nlohmann::json::array();
    for (const auto& element : value) array.push_back(dump_json(element, version));
    return array;
  } else {
    if constexpr (ConvertedType<Value>) {
      if (const auto converted = value.convert_to_version(version))
        return dump_json(*converted, version);
    }
    auto object = nlohmann::json::object();
    for_each_field(value, [&](std::string_view name, const auto& field, VersionRange versions) {
      if (versions.contains(version)) object[std::string(name)] = dump_json(field, version);
    });
    return object;
  }
}

}  // namespace vrlog::format
