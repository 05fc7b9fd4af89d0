#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "cli/files.h"

// A cluster's CA, kept in one directory as ca.crt and ca.key. Each function returns the path of the
// certificate; its key is beside it. Issuing a certificate again keeps its key, so a renewal
// replaces one file.
namespace vrlog::cli {

// Returns kAlreadyExists if the directory has a CA.
Result<Path> create_authority(const Path& directory, Duration validity);

// Returns the DNS names and IP addresses of the certificate in the file at path.
Result<std::vector<std::string>> list_certificate_hosts(const Path& path);

// The certificate is valid for hosts and for the loopback addresses. A renewal also keeps the hosts
// of the previous certificate, unless should_replace_hosts.
Result<Path> issue_node_certificate(const Path& directory, NodeId node,
                                    std::vector<std::string> hosts, Duration validity,
                                    bool should_replace_hosts = false);

// role is "admin" or "monitor". name may be empty.
Result<Path> issue_client_certificate(const Path& directory, const std::string& role,
                                      const std::string& name, Duration validity);

// Adds the certificate in the file at path to the revocations in ca.crt, and returns the latter's
// path. Issuing a certificate then replaces that key.
Result<Path> revoke_certificate(const Path& directory, const Path& path);

}  // namespace vrlog::cli
