#pragma once

#include <nlohmann/json_fwd.hpp>

#include <variant>

#include "control/policy/cluster_view.h"

// The control operations of docs/reference/admin-api.md, except cluster.init.
namespace vrlog::control {

enum class OperationKind : std::uint8_t {
  // Also works on the view of a node that reaches no control primary.
  kRead,
  kIdempotent,
  // Must not be repeated after an unknown outcome.
  kNonIdempotent,
};

bool is_read_operation(std::string_view name);
// Also true for the operations that change nothing but need the control primary.
bool is_read_only_operation(std::string_view name);

struct RackName {
  std::string value;

  auto operator<=>(const RackName&) const = default;
};

// A topic, user, quota or cluster-wide process, a node or a rack.
using ChangeSubject = std::variant<std::string, NodeId, RackName>;

// Returns what the operation can change. Two operations that can undo each other share a subject.
std::vector<ChangeSubject> list_change_subjects(std::string_view name,
                                                const std::string& arguments_json);

std::vector<std::string_view> list_operation_names();

// Checks the name of the operation and those of its arguments.
Result<OperationKind> validate_operation(std::string_view name, const nlohmann::json& arguments);

// Returns the response as JSON text. An error leaves the metadata of view unchanged.
Result<std::string> run_operation(ClusterView& view, std::string_view name,
                                  const std::string& arguments_json);

}  // namespace vrlog::control
