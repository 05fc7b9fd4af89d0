#include "cli/admin_command.h"

#include <fmt/args.h>

#include "cli/progress.h"
#include "node/admin/api.h"

namespace vrlog::cli {
namespace {

Json convert_argument(const Arguments& arguments, const Option& option) {
  const std::string& name = option.name;
  switch (option.type) {
    case ValueType::kFlag:
      return arguments.is_enabled(name);
    case ValueType::kInteger:
    case ValueType::kPositive:
      return option.is_list ? Json(arguments.get_integers(name))
                            : Json(arguments.get_integer(name));
    case ValueType::kDuration:
      return arguments.get_duration(name) / 1ms;
    case ValueType::kSize:
      return arguments.get_size(name);
    case ValueType::kKeyValue:
      return arguments.get_key_values(name);
    default:
      return option.is_list ? Json(arguments.get_texts(name)) : Json(arguments.get_text(name));
  }
}

// Returns the arguments with which a poll starts nothing again that response reports as started.
Json make_poll_arguments(const Json& response) {
  Json arguments{{"is_poll", true}};
  if (response.contains("started_node_ids"))
    arguments["started_node_ids"] = response.at("started_node_ids");
  return arguments;
}

Result<Json> poll_operation(AdminCall& call, const Json& poll_arguments) {
  if (!poll_arguments.is_null()) {
    Json request = call.request;
    request.update(poll_arguments);
    Result<Json> response = call.client.call_operation(call.operation, request);
    // A node before release 1.5 lacks the argument.
    if (response || response.error().code != ErrorCode::kInvalidArgument) return response;
  }
  return call.client.call_operation(call.operation, call.request);
}

Result<> run_admin_command(const AdminCommand& command, const Arguments& arguments) {
  AdminCall call{AdminClient(arguments), arguments, command.operation, Json::object()};
  for (const auto& [key, option] : command.parameters) {
    if (option.type == ValueType::kKeyValue) TRY(check_repeated_keys(arguments, option.name));
    if (!key.empty() && arguments.has_value(option.name))
      call.request[key] = convert_argument(arguments, option);
  }
  const Json response = TRY(command.run_call(call));
  print_result(arguments, response, [&](const Json&) {
    if (response.is_object()) call.request.update(response);
    command.print_text(call.request);
  });
  return command.check_response ? command.check_response(response) : Result<>();
}

}  // namespace

Result<> check_repeated_keys(const Arguments& arguments, const std::string& name) {
  const std::map<std::string, std::string> values = arguments.get_key_values(name);
  for (const std::string& text : arguments.get_texts(name)) {
    const std::string key = text.substr(0, text.find('='));
    if (text.substr(key.size() + 1) != values.at(key))
      return make_error(ErrorCode::kInvalidArgument, "{} gives {:?} two values", name, key);
  }
  return {};
}

Parameter make_rack_force_parameter() {
  return {"force",
          {"--force", "Allow a layout that survives fewer failures of nodes or racks.",
           ValueType::kFlag}};
}

Result<Json> call_once(AdminCall& call) {
  Result<Json> response;
  TRY(wait_until_done(call.arguments.get_duration("--timeout"), [&]() -> Result<std::string> {
    response = call.client.call_operation(call.operation, call.request);
    const bool should_retry = !response && response.error().code == ErrorCode::kUnavailable &&
                              !node::is_read_only_operation(call.operation);
    return should_retry ? response.error().message : "";
  }));
  return response;
}

Result<Json> call_until_complete(AdminCall& call) {
  return poll_until_complete(call, TRY(call_once(call)));
}

Result<Json> poll_until_complete(AdminCall& call, Json first_response) {
  Result<Json> response = std::move(first_response);
  if (response->at("is_complete")) return response;
  Json poll_arguments;
  // Without the version, a repeated revert would go back one version more.
  if (response->contains("format_version")) {
    call.request["format_version"] = response->at("format_version");
  }
  TRY(wait_until_done(call.arguments.get_duration("--timeout"), [&]() -> Result<std::string> {
    if (response && response->value("has_started", false))
      poll_arguments = make_poll_arguments(*response);
    response = poll_operation(call, poll_arguments);
    if (!response) return describe_transient_error(response.error());
    return response->at("is_complete") ? ""
                                       : "waiting: " + format_value(response->at("waiting_for"));
  }));
  return response;
}

Command make_admin_group(const std::string& name, const std::string& description,
                         const std::vector<AdminCommand>& subcommands) {
  Command group{name, description};
  for (const AdminCommand& subcommand : subcommands) {
    Command& command = group.subcommands.emplace_back();
    command.name = subcommand.operation.substr(subcommand.operation.find('.') + 1);
    std::ranges::replace(command.name, '_', '-');
    command.description = subcommand.description;
    for (const Parameter& parameter : subcommand.parameters) {
      command.options.push_back(parameter.option);
    }
    command.options = join_options(command.options, make_admin_options(subcommand.default_timeout));
    command.run_command = std::bind_front(run_admin_command, subcommand);
  }
  return group;
}

std::function<void(const Json&)> make_line_printer(std::string pattern) {
  return [pattern = std::move(pattern) + "\n"](const Json& result) {
    fmt::dynamic_format_arg_store<fmt::format_context> fields;
    for (const auto& [key, value] : result.items()) {
      fields.push_back(fmt::arg(key.c_str(), format_field(key, value)));
    }
    fmt::vprint(pattern, fields);
  };
}

}  // namespace vrlog::cli
