#pragma once

#include <nlohmann/json.hpp>

#include <set>

#include "base/result.h"
#include "format/schema.h"

template <typename Tag, typename Integer>
struct nlohmann::adl_serializer<vrlog::StrongInteger<Tag, Integer>> {
  static void to_json(json& output, vrlog::StrongInteger<Tag, Integer> integer) {
    output = integer.value;
  }
};

namespace vrlog::control {

using Json = nlohmann::json;

Result<Json> parse_json(const std::string& text);
// Replaces bytes that are not UTF-8.
std::string serialize_json(const Json& json);

// Typed access to the members of a JSON object, which must outlive it. null counts as absent.
class Arguments {
 public:
  // Refuses a member whose name is not in the space-separated list known_names, and null for
  // one that restricts an operation.
  static Result<Arguments> parse_object(const Json& object, std::string_view known_names);

  const Json* find_json(std::string_view name) const;

  // Value is bool, std::string, an unsigned or strong integer, or a vector of distinct such values.
  template <typename Value>
  Result<std::optional<Value>> find_value(std::string_view name) const {
    const Json* json = find_json(name);
    if (json == nullptr) return std::optional<Value>();
    return std::optional<Value>(TRY(convert_value<Value>(name, *json)));
  }

  template <typename Value>
  Result<Value> get_value(std::string_view name) const {
    const Json* json = find_json(name);
    if (json == nullptr)
      return make_error(ErrorCode::kInvalidArgument, "argument {} is missing", name);
    return convert_value<Value>(name, *json);
  }

  template <typename Value>
  Result<Value> get_value(std::string_view name, Value default_value) const {
    return find_json(name) == nullptr ? default_value : get_value<Value>(name);
  }

 private:
  explicit Arguments(const Json& object) : object_(&object) {}

  template <typename Value>
  static Result<Value> convert_value(std::string_view name, const Json& json) {
    if constexpr (std::same_as<Value, bool>) {
      if (!json.is_boolean()) return make_type_error(name, "true or false");
      return json.get<bool>();
    } else if constexpr (std::same_as<Value, std::string>) {
      if (!json.is_string()) return make_type_error(name, "a string");
      return json.get<std::string>();
    } else if constexpr (std::unsigned_integral<Value>) {
      constexpr auto kMax = std::min<std::uint64_t>(std::numeric_limits<Value>::max(), INT64_MAX);
      if (!json.is_number_integer() || json.get<std::uint64_t>() > kMax) {
        return make_type_error(name, fmt::format("an integer in [0, {}]", kMax));
      }
      return json.get<Value>();
    } else if constexpr (format::StrongIntegerType<Value>) {
      return Value{TRY(convert_value<decltype(Value::value)>(name, json))};
    } else {
      using Element = typename Value::value_type;
      if (!json.is_array()) return make_type_error(name, "an array");
      Value values;
      for (const Json& element : json) values.push_back(TRY(convert_value<Element>(name, element)));
      if (std::set<Element>(values.begin(), values.end()).size() != values.size()) {
        return make_type_error(name, "free of duplicates");
      }
      return values;
    }
  }

  static tl::unexpected<Error> make_type_error(std::string_view name, std::string_view expected);

  const Json* object_;
};

}  // namespace vrlog::control
