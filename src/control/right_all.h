#pragma once

#include "control/records.h"

// How the formats below Feature::kRightAll hold a grant of Right::kAll.
namespace vrlog::control {

// Replaces each grant of kAll with those of its parts.
std::set<Grant> expand_grants(const std::set<Grant>& grants);

// Returns whether expand_grants keeps the rights of grants. kAdminister on the cluster also applies
// to every topic, group and transactional ID, and kAll does not.
bool is_expansion_exact(const std::set<Grant>& grants);

// Returns a denial of user that the removal of DENY ALL lifts only after expand_grants.
std::optional<Grant> find_merged_denial(const User& user);

}  // namespace vrlog::control
