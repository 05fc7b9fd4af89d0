#include "cli/command.h"

#include <array>

#include "node/config/values.h"

namespace vrlog::cli {

void Arguments::set_values(const std::string& name, std::vector<std::string> values) {
  if (!values.empty()) values_[name] = std::move(values);
}

std::string Arguments::get_text(const std::string& name) const {
  return has_value(name) ? values_.at(name).back() : "";
}

std::int64_t Arguments::get_integer(const std::string& name) const {
  return std::stoll(get_text(name));
}

Duration Arguments::get_duration(const std::string& name) const {
  return node::parse_duration(get_text(name)).value();
}

std::uint64_t Arguments::get_size(const std::string& name) const {
  return node::parse_size(get_text(name)).value();
}

std::vector<io::Address> Arguments::get_addresses(const std::string& name) const {
  return node::parse_addresses(get_text(name)).value();
}

std::vector<std::string> Arguments::get_texts(const std::string& name) const {
  return has_value(name) ? values_.at(name) : std::vector<std::string>{};
}

std::vector<std::int64_t> Arguments::get_integers(const std::string& name) const {
  std::vector<std::int64_t> integers;
  for (const std::string& text : get_texts(name)) integers.push_back(std::stoll(text));
  return integers;
}

std::map<std::string, std::string> Arguments::get_key_values(const std::string& name) const {
  std::map<std::string, std::string> key_values;
  for (const std::string& text : get_texts(name)) {
    const std::size_t separator = text.find('=');
    key_values[text.substr(0, separator)] = text.substr(separator + 1);
  }
  return key_values;
}

Result<> validate_value(ValueType type, const std::string& text) {
  if (type == ValueType::kInteger) TRY(node::parse_integer(text, 0, INT64_MAX));
  if (type == ValueType::kPositive) TRY(node::parse_integer(text, 1, INT32_MAX));
  if (type == ValueType::kDuration) TRY(node::parse_duration(text));
  if (type == ValueType::kSize) TRY(node::parse_size(text));
  if (type == ValueType::kAddresses && TRY(node::parse_addresses(text)).empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected at least one address");
  }
  if (type == ValueType::kKeyValue && text.find('=') == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "expected KEY=VALUE, found {:?}", text);
  }
  if (type == ValueType::kFlag && text != "true" && text != "false") {
    return make_error(ErrorCode::kInvalidArgument, "expected true or false, found {:?}", text);
  }
  return {};
}

std::string get_placeholder(const Option& option) {
  constexpr std::array kTypeNames{"",         "TEXT", "INTEGER",     "INTEGER",
                                  "DURATION", "SIZE", "ADDRESS,...", "KEY=VALUE"};
  if (!option.placeholder.empty()) return option.placeholder;
  return kTypeNames.at(static_cast<std::size_t>(option.type));
}

Option make_positional(std::string name, std::string description, ValueType type) {
  return {.name = std::move(name),
          .description = std::move(description),
          .type = type,
          .is_required = true};
}

Option make_list(std::string name, const std::string& description, ValueType type) {
  return {.name = std::move(name),
          .description = description + " Repeatable.",
          .type = type,
          .is_list = true};
}

Option make_ca_option() {
  return {.name = "--tls-ca-file",
          .description = "The cluster's CA certificate. It enables TLS.",
          .placeholder = "PATH",
          .environment_variable = "VRLOG_TLS_CA_FILE"};
}

Option make_json_option() { return {"--json", "Print the result as JSON.", ValueType::kFlag}; }

Option make_timeout_option(const std::string& default_value) {
  return {.name = "--timeout",
          .description = "Fail after waiting this long.",
          .type = ValueType::kDuration,
          .default_value = default_value};
}

std::vector<Option> join_options(std::vector<Option> first, const std::vector<Option>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace vrlog::cli
