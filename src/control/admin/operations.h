#pragma once

#include <nlohmann/json_fwd.hpp>

#include <variant>

#include "control/policy/cluster_view.h"

// The control operations of docs/admin-api.md, except cluster.init.
namespace vrlog::control {

enum class OperationKind : std::uint8_t {
  // Also works on the view of a node that reaches no control primary.
  kRead,
  kIdempotent,
  // Must not be repeated after an unknown outcome.
  kNonIdempotent,
};

bool is_read_operation(std::string_view name);

struct RackName {
  std::string value;

  auto operator<=>(const RackName&) const = default;
};

// The name of a topic or user, a node or a rack.
using ChangeSubject = std::variant<std::string, NodeId, RackName>;

std::optional<ChangeSubject> find_change_subject(std::string_view name,
                                                 const std::string& arguments_json);

// Checks the name of the operation and those of its arguments.
Result<OperationKind> validate_operation(std::string_view name, const nlohmann::json& arguments);

// Returns the response as JSON text. An error leaves the metadata of view unchanged.
Result<std::string> run_operation(ClusterView& view, std::string_view name,
                                  const std::string& arguments_json);

}  // namespace vrlog::control
