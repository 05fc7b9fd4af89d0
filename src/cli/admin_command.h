#pragma once

#include "cli/admin_client.h"

// Commands that are one operation of the admin API.
namespace vrlog::cli {

// An option, and the key of the request that receives its value. A duration becomes
// milliseconds. With an empty key, the option is only for AdminCommand::run_call.
struct Parameter {
  std::string key;
  Option option;
};

// Fails if the KEY=VALUE option name gives a key two values.
Result<> check_repeated_keys(const Arguments& arguments, const std::string& name);

// The --force of the commands that move replicas.
Parameter make_rack_force_parameter();

struct AdminCall {
  AdminClient client;
  const Arguments& arguments;
  std::string operation;
  Json request;
};

// Calls the operation. One that changes state is repeated while the control group is unavailable.
Result<Json> call_once(AdminCall& call);

// Repeats the operation until its response has is_complete.
Result<Json> call_until_complete(AdminCall& call);
// Fails if another command ends the operation after it has started.
Result<Json> poll_until_complete(AdminCall& call, Json first_response);

struct AdminCommand {
  // "topic.create" declares the subcommand `create`. Underscores become hyphens.
  std::string operation;
  std::string description;
  std::vector<Parameter> parameters;
  // Receives the response, merged over the request.
  std::function<void(const Json&)> print_text = print_fields;
  std::function<Result<Json>(AdminCall&)> run_call = call_once;
  std::string default_timeout = "30s";
  // Decides the exit status after the response is printed.
  std::function<Result<>(const Json&)> check_response;
};

Command make_admin_group(const std::string& name, const std::string& description,
                         const std::vector<AdminCommand>& subcommands);

// Returns a printer of pattern, in which "{key}" stands for that field of the result.
std::function<void(const Json&)> make_line_printer(std::string pattern);

}  // namespace vrlog::cli
