// The only translation unit that includes CLI11.
#include <sysexits.h>
#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

#include "cli/command.h"
#include "node/process/channel.h"

namespace vrlog::cli {
namespace {

constexpr int kUsageErrorStatus = 2;

void declare_option(CLI::App& parser, const Option& option) {
  CLI::Option* declared = nullptr;
  if (option.type == ValueType::kFlag) {
    declared = parser.add_flag(option.name);
  } else {
    declared = parser.add_option(option.name)->type_name(get_placeholder(option));
  }
  declared->description(option.description)
      ->required(option.is_required)
      ->envname(option.environment_variable)
      ->check([type = option.type](const std::string& text) {
        const Result<> result = validate_value(type, text);
        return result ? "" : result.error().message;
      });
  if (!option.default_value.empty()) declared->default_str(option.default_value);
  if (!option.is_list) return;
  declared->take_all();
  if (declared->get_positional()) declared->expected(1, -1)->allow_extra_args();
  if (option.type == ValueType::kPositive || option.type == ValueType::kInteger) {
    declared->delimiter(',');
  }
}

void declare_command(CLI::App& parser, const Command& command) {
  for (const Option& option : command.options) declare_option(parser, option);
  for (const Command& subcommand : command.subcommands) {
    declare_command(*parser.add_subcommand(subcommand.name, subcommand.description), subcommand);
  }
  parser.require_subcommand(0, 1);
}

Arguments collect_arguments(const CLI::App& parser, const Command& command) {
  Arguments arguments;
  for (const Option& option : command.options) {
    if (!option.default_value.empty()) arguments.set_values(option.name, {option.default_value});
    arguments.set_values(option.name, parser.get_option(option.name)->results());
  }
  return arguments;
}

int run_selected_command(const CLI::App& parser, const Command& command, const std::string& path) {
  for (const Command& subcommand : command.subcommands) {
    if (parser.got_subcommand(subcommand.name)) {
      return run_selected_command(*parser.get_subcommand(subcommand.name), subcommand,
                                  path.empty() ? command.name : path + " " + command.name);
    }
  }
  if (!command.run_command) {
    fmt::print(stderr, "{}", parser.help(path));
    return kUsageErrorStatus;
  }
  const Result<> result = command.run_command(collect_arguments(parser, command));
  if (std::fflush(stdout) != 0) throw fmt::system_error(errno, "cannot write to standard output");
  if (result) return EXIT_SUCCESS;
  fmt::print(stderr, "vrlog: {}\n", result.error().message);
  return node::is_refusal(result.error()) && command.can_refuse_boot ? EX_CONFIG : EXIT_FAILURE;
}

// Returns the arguments after the program name in reverse order, as CLI::App::parse takes them.
// "--name=" becomes "--name" and "", because CLI11 would take the next argument as its value.
// A leading "--version" becomes the command "version".
std::vector<std::string> normalize_arguments(std::span<const char* const> arguments) {
  std::vector<std::string> words;
  bool is_positional = false;
  for (const std::string_view word : arguments.subspan(1)) {
    is_positional |= word == "--";
    if (!is_positional && word.starts_with("--") && word.find('=') == word.size() - 1) {
      words.emplace_back(word.substr(0, word.size() - 1));
      words.emplace_back();
    } else {
      words.emplace_back(word);
    }
  }
  if (!words.empty() && words.front() == "--version") words.front() = "version";
  std::ranges::reverse(words);
  return words;
}

}  // namespace

int run_command_line(const Command& root, int argument_count, const char* const* arguments) {
  CLI::App parser(root.description, root.name);
  parser.get_formatter()->column_width(36);
  try {
    declare_command(parser, root);
    parser.parse(normalize_arguments({arguments, arguments + argument_count}));
    return run_selected_command(parser, root, "");
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : kUsageErrorStatus;
  } catch (const std::exception& error) {
    // std::filesystem, fmt and nlohmann::json report errors as exceptions.
    fmt::print(stderr, "vrlog: {}\n", error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace vrlog::cli
