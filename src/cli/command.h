#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "io/network.h"

// Each command is declared once. The parser, --help, the man page and the shell completion derive
// from the declaration.
namespace vrlog::cli {

// The parser validates values by type, so an invalid value is a usage error.
enum class ValueType : std::uint8_t {
  kFlag,
  kText,
  // An integer from 0 to 2^63 - 1.
  kInteger,
  // An integer from 1 to 2^31 - 1.
  kPositive,
  kDuration,
  kSize,
  kAddresses,
  kKeyValue,
};

struct Option {
  // "--name", or "NAME" for a positional argument.
  std::string name;
  std::string description;
  ValueType type = ValueType::kText;
  // Replaces the name of the type in help text.
  std::string placeholder;
  std::string default_value;
  std::string environment_variable;
  bool is_required = false;
  // A list of integers may also be separated by commas.
  bool is_list = false;
};

// The validated values of one invocation. A getter of one value requires has_value(name).
class Arguments {
 public:
  void set_values(const std::string& name, std::vector<std::string> values);

  bool has_value(const std::string& name) const { return values_.contains(name); }
  bool is_enabled(const std::string& name) const { return get_text(name) == "true"; }
  // Returns "" if the option has no value.
  std::string get_text(const std::string& name) const;
  std::int64_t get_integer(const std::string& name) const;
  Duration get_duration(const std::string& name) const;
  std::uint64_t get_size(const std::string& name) const;
  std::vector<io::Address> get_addresses(const std::string& name) const;

  std::vector<std::string> get_texts(const std::string& name) const;
  std::vector<std::int64_t> get_integers(const std::string& name) const;
  std::map<std::string, std::string> get_key_values(const std::string& name) const;

 private:
  std::map<std::string, std::vector<std::string>> values_;
};

struct Command {
  std::string name;
  std::string description;
  std::vector<Option> options;
  // Null if the command has subcommands.
  std::function<Result<>(const Arguments&)> run_command;
  // Whether kRefused and kUnsupportedVersion mean that a node refuses to boot or join (status 78).
  bool can_refuse_boot = false;
  std::vector<Command> subcommands;
};

Result<> validate_value(ValueType type, const std::string& text);

// Returns the name of the option's value in help text, such as "DURATION".
std::string get_placeholder(const Option& option);

Option make_positional(std::string name, std::string description,
                       ValueType type = ValueType::kText);
Option make_list(std::string name, const std::string& description,
                 ValueType type = ValueType::kText);
Option make_ca_option();
Option make_json_option();
Option make_timeout_option(const std::string& default_value);

// Returns first followed by second.
std::vector<Option> join_options(std::vector<Option> first, const std::vector<Option>& second);

// Parses the command line, runs the selected subcommand of root and returns the exit status.
int run_command_line(const Command& root, int argument_count, const char* const* arguments);

}  // namespace vrlog::cli
