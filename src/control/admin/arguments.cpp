#include "control/admin/arguments.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

namespace vrlog::control {
namespace {

constexpr int kMaxDepth = 4;
constexpr std::size_t kMaxStringSize = 4096;

// Omitting one of these widens an operation or removes a safeguard, and null is what a script
// passes for a variable that is not set.
constexpr auto kRestrictingNames = std::to_array<std::string_view>(
    {"client_id", "deny", "dry_run", "format_version", "node_ids", "prefix", "resource_name",
     "topic", "topic_id", "topics", "user"});

// Arguments can become metadata, which every node stores.
bool is_within_limits(const Json& json, int depth) {
  if (json.is_string()) return json.get_ref<const std::string&>().size() <= kMaxStringSize;
  if (!json.is_structured()) return true;
  return depth < kMaxDepth &&
         std::all_of(
             json.begin(), json.end(),
             [&](const Json& element) { return is_within_limits(element, depth + 1); });
}

}  // namespace

Result<Json> parse_json(const std::string& text) {
  Json json = Json::parse(text, nullptr, false);
  if (json.is_discarded())
    return make_error(ErrorCode::kInvalidArgument, "the text is not valid JSON");
  return json;
}

std::string serialize_json(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<Arguments> Arguments::parse_object(const Json& object, std::string_view known_names) {
  if (!object.is_object() && !object.is_null()) {
    return make_error(ErrorCode::kInvalidArgument, "expected a JSON object, found a {}",
                      object.type_name());
  }
  const std::set<std::string> names =
      absl::StrSplit(std::string(known_names), ' ', absl::SkipEmpty());
  for (const auto& member : object.items()) {
    if (!names.contains(member.key())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "argument {:?} is unknown; known arguments: [{}]", member.key(),
                        known_names);
    }
    if (member.value().is_null() && std::ranges::count(kRestrictingNames, member.key()) > 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "argument {} is null; pass a value, or omit it for its default",
                        member.key());
    }
    if (!is_within_limits(member.value(), 1)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "argument {} has a string above {} bytes or more than {} levels",
                        member.key(), kMaxStringSize, kMaxDepth);
    }
  }
  return Arguments(object);
}

const Json* Arguments::find_json(std::string_view name) const {
  const auto found = object_->find(name);
  return found == object_->end() || found->is_null() ? nullptr : &*found;
}

tl::unexpected<Error> Arguments::make_type_error(std::string_view name, std::string_view expected) {
  return make_error(ErrorCode::kInvalidArgument, "argument {} must be {}", name, expected);
}

}  // namespace vrlog::control
