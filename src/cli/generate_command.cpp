#include <absl/strings/str_replace.h>

#include "cli/commands.h"
#include "node/config/settings.h"

namespace vrlog::cli {
namespace {

// Calls visitor(path, command) for command and everything below it.
void visit_commands(const Command& command, const std::string& path, const auto& visitor) {
  visitor(path, command);
  for (const Command& subcommand : command.subcommands) {
    visit_commands(subcommand, path + " " + subcommand.name, visitor);
  }
}

bool is_positional(const Option& option) { return !option.name.starts_with('-'); }

std::string escape_roff(const std::string& text) {
  return absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"`", "\\(dq"}});
}

void print_manual_section(const std::string& path, const Command& command) {
  if (!command.run_command) return;
  fmt::print(".SS {}\n{}\n", escape_roff(path), escape_roff(command.description));
  for (const Option& option : command.options) {
    fmt::print(".TP\n\\fB{}\\fR \\fI{}\\fR\n\\&{}\n", escape_roff(option.name),
               is_positional(option) ? "" : get_placeholder(option),
               escape_roff(option.description));
    if (option.is_required) fmt::print("Required.\n");
    if (!option.default_value.empty()) fmt::print("Default: {}.\n", option.default_value);
    if (!option.environment_variable.empty()) {
      fmt::print("Environment variable: {}.\n", option.environment_variable);
    }
  }
}

Result<> print_manual(const Arguments& /*arguments*/) {
  const Command root = make_root_command();
  fmt::print(R"(.TH VRLOG 1
.ad l
.SH NAME
vrlog \- {}
.SH SYNOPSIS
.B vrlog
.I command
.RI [ options ]
.SH COMMANDS
)",
             root.description);
  visit_commands(root, root.name, print_manual_section);
  fmt::print(R"(.SH EXIT STATUS
0 on success, 1 on failure, 2 on a usage error, and 78 if a node refuses to boot or join.
A supervisor must not restart a node that exits with status 78.
.SH FILES
.TP
.I /etc/vrlog/node.toml
The configuration of the packaged service. Its keys are the options of
.BR "vrlog node start" ,
with underscores instead of hyphens.
.TP
.I /usr/lib/vrlog/releases/
Every release that has been installed.
.TP
.I /usr/share/doc/vrlog/
The manual.
)");
  return {};
}

void print_completion_case(const std::string& path, const Command& command) {
  std::vector<std::string> words{"--help"};
  for (const Command& subcommand : command.subcommands) words.push_back(subcommand.name);
  for (const Option& option : command.options) {
    if (!is_positional(option)) words.push_back(option.name);
  }
  fmt::print("    '{} '*) candidates='{}' ;;&\n", path, fmt::join(words, " "));
}

Result<> print_completion(const Arguments& /*arguments*/) {
  fmt::print("{}", R"(_complete_vrlog() {
  local candidates
  case "vrlog ${COMP_WORDS[*]:1:COMP_CWORD-1} " in
)");
  const Command root = make_root_command();
  visit_commands(root, root.name, print_completion_case);
  fmt::print("{}", R"(  esac
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "${COMP_WORDS[COMP_CWORD]}")
}
complete -o default -F _complete_vrlog vrlog
)");
  return {};
}

Result<> print_settings_table(const Arguments& /*arguments*/) {
  node::NodeConfig config = node::make_default_config(node::Profile::kDefault);
  node::NodeConfig small_config = node::make_default_config(node::Profile::kSmall);
  small_config.profile = config.profile;
  const auto small_settings = node::bind_settings(small_config);
  fmt::print("| Setting | Type | Default | Small profile | Meaning |\n|---|---|---|---|---|\n");
  for (std::size_t index = 0; const node::Setting& setting : node::bind_settings(config)) {
    const std::string value = setting.field.format_value();
    const std::string small_value = small_settings[index++].field.format_value();
    fmt::print("| `{}` | {} | {} | {} | {} |\n", setting.name,
               absl::StrReplaceAll(setting.field.type_name, {{"|", ", "}}), value,
               small_value == value ? "" : small_value, setting.description);
  }
  return {};
}

}  // namespace

Command make_generate_command() {
  return {
      .name = "generate",
      .description = "Print reference files.",
      .subcommands = {
          {"man", "Print the man page.", {}, print_manual},
          {"completion", "Print the Bash completion script.", {}, print_completion},
          {"settings", "Print all node settings as a Markdown table.", {}, print_settings_table}}};
}

}  // namespace vrlog::cli
