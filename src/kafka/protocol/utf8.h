#pragma once

#include <boost/nowide/utf/convert.hpp>

#include "format/schema.h"
#include "kafka/protocol/types.h"

namespace vrlog::kafka::protocol {

// Replaces invalid UTF-8 with U+FFFD in every string of value. Some clients fail to decode a whole
// response in which one string, which another client may have chosen, is invalid.
template <typename Value>
void replace_invalid_utf8(Value& value) {
  if constexpr (std::same_as<Value, std::string>) {
    value = boost::nowide::utf::convert_string<char>(value.c_str(), value.c_str() + value.size());
  } else if constexpr (std::integral<Value> || std::same_as<Value, KafkaError> ||
                       std::same_as<Value, Buffer>) {
    return;
  } else if constexpr (format::OptionalType<Value>) {
    if (value) replace_invalid_utf8(*value);
  } else if constexpr (format::CollectionType<Value>) {
    for (auto& element : value) replace_invalid_utf8(element);
  } else {
    auto visit_field = [](std::string_view, auto& field, FieldVersions = {}) {
      replace_invalid_utf8(field);
    };
    Value::visit_fields(value, visit_field);
  }
}

template <typename Value>
bool is_valid_utf8(const Value& value) {
  Value replaced = value;
  replace_invalid_utf8(replaced);
  return replaced == value;
}

}  // namespace vrlog::kafka::protocol
