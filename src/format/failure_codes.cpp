#include "format/failure_codes.h"

#include <array>
#include <utility>

namespace vrlog::format {
namespace {

constexpr std::string_view kForkPrefix = "it has stopped at a fork";
constexpr std::string_view kDamageSuffix = " is damaged";

constexpr auto kCausesByPrefix = std::to_array<std::pair<std::string_view, ErrorCause>>({
    {"it runs no replica of the group", ErrorCause::kNoReplica},
    {"topic_id=", ErrorCause::kTopicId},
    {"topic name", ErrorCause::kTopicName},
    {"partitions=", ErrorCause::kPartitionCount},
    {"assignments", ErrorCause::kAssignments},
    {"a later change has ended the ", ErrorCause::kEndedProcess},
});

constexpr auto kProblemsByPrefix = std::to_array<std::pair<std::string_view, ReplicaProblem>>({
    {"it needs a primary to follow", ReplicaProblem::kNeedsPrimary},
    {"its durable record or checkpoint is lost, and it waits for a primary",
     ReplicaProblem::kUnusable},
    {kForkPrefix, ReplicaProblem::kForked},
    {"its WAL has lost writes", ReplicaProblem::kLostWrites},
    {"it cannot vote: ", ReplicaProblem::kAwaitsAttestation},
});

template <typename Code, std::size_t kSize>
Code find_code(const std::array<std::pair<std::string_view, Code>, kSize>& codes,
               std::string_view text) {
  for (const auto& [prefix, code] : codes) {
    if (text.starts_with(prefix)) return code;
  }
  return Code{};
}

}  // namespace

ErrorCause decode_legacy_cause(std::string_view message) {
  return message.ends_with(kDamageSuffix) ? ErrorCause::kDamagedRecords
                                          : find_code(kCausesByPrefix, message);
}

ReplicaProblem decode_legacy_problem(std::string_view reason) {
  return find_code(kProblemsByPrefix, reason);
}

bool is_legacy_fork_reason(std::string_view reason) {
  return reason.find(kForkPrefix) != std::string_view::npos;
}

}  // namespace vrlog::format
