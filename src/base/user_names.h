#pragma once

namespace vrlog {

// The grants of this user apply to every client. It cannot log in: no credential's name has ':'.
inline constexpr const char* kWildcardUser = "User:*";
// The user of a client without SASL.
inline constexpr const char* kAnonymousUser = "ANONYMOUS";
// The cluster setting by which the grants of other users restrict kAnonymousUser.
inline constexpr const char* kAnonymousRestrictionSetting = "acl.restrict.anonymous";

}  // namespace vrlog
