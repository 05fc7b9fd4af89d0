#pragma once

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "node/config/settings.h"
#include "node/config/values.h"

// One FieldBinding factory for each type of setting.
namespace vrlog::node {

template <typename Field>
FieldBinding bind_field(std::string_view type_name, Field& field, auto parse, auto format) {
  return {.type_name = std::string(type_name),
          .parse_value = [&field, parse](std::string_view text) -> Result<> {
            field = TRY(parse(text));
            return {};
          },
          .format_value = [&field, format] { return format(field); }};
}

template <typename Value>
auto limit_range(auto parse, auto format, Value minimum, Value maximum) {
  return [=](std::string_view text) -> Result<Value> {
    const Value value = TRY(parse(text));
    if (minimum <= value && value <= maximum) return value;
    return make_error(ErrorCode::kInvalidArgument, "expected a value from {} to {}, found {:?}",
                      format(minimum), format(maximum), text);
  };
}

FieldBinding bind_integer(auto& field, std::uint64_t minimum, std::uint64_t maximum) {
  return bind_field(
      "INTEGER", field,
      [=](std::string_view text) { return parse_integer(text, minimum, maximum); },
      [=](std::uint64_t value) { return value < minimum ? "" : std::to_string(value); });
}

FieldBinding bind_size(auto& field, std::uint64_t minimum, std::uint64_t maximum) {
  return bind_field("SIZE", field, limit_range(parse_size, format_size, minimum, maximum),
                    format_size);
}

inline FieldBinding bind_duration(Duration& field, Duration minimum, Duration maximum = 24h) {
  return bind_field("DURATION", field,
                    limit_range(parse_duration, format_duration, minimum, maximum),
                    format_duration);
}

inline FieldBinding bind_text(std::string& field, std::string_view type_name = kTextType) {
  const auto parse = [](std::string_view text) -> Result<std::string> {
    if (std::ranges::none_of(text, [](unsigned char code) { return code < ' '; })) {
      return std::string(text);
    }
    return make_error(ErrorCode::kInvalidArgument, "{:?} contains a control character", text);
  };
  return bind_field(type_name, field, parse, std::identity{});
}

inline FieldBinding bind_path(std::string& field) { return bind_text(field, kPathType); }

inline FieldBinding bind_paths(std::vector<std::string>& field) {
  const auto parse = [](std::string_view text) -> Result<std::vector<std::string>> {
    std::string checked_text;
    TRY(bind_text(checked_text).parse_value(text));
    std::vector<std::string> paths = absl::StrSplit(checked_text, ',', absl::SkipEmpty());
    return paths;
  };
  return bind_field(kPathListType, field, parse,
                    [](const auto& paths) { return fmt::format("{}", fmt::join(paths, ",")); });
}

inline FieldBinding bind_address(io::Address& field) {
  return bind_field("ADDRESS", field, parse_address, [](const io::Address& address) {
    return address.host.empty() ? "" : fmt::format("{}", address);
  });
}

inline FieldBinding bind_addresses(std::vector<io::Address>& field) {
  return bind_field(kAddressListType, field, parse_addresses, [](const auto& addresses) {
    return fmt::format("{}", fmt::join(addresses, ","));
  });
}

template <typename Value>
FieldBinding bind_choice(Value& field, std::vector<std::pair<std::string, Value>> choices) {
  const std::string names = fmt::format("{}", fmt::join(std::views::keys(choices), "|"));
  const auto parse = [=](std::string_view text) -> Result<Value> {
    for (const auto& [name, value] : choices) {
      if (absl::EqualsIgnoreCase(name, {text.data(), text.size()})) return value;
    }
    return make_error(ErrorCode::kInvalidArgument, "expected {}, found {:?}", names, text);
  };
  return bind_field(names, field, parse, [=](Value value) {
    return std::ranges::find(choices, value, &std::pair<std::string, Value>::second)->first;
  });
}

inline FieldBinding bind_boolean(bool& field) {
  FieldBinding binding = bind_choice(field, {{"true", true}, {"false", false}});
  binding.type_name = kBooleanType;
  return binding;
}

}  // namespace vrlog::node
