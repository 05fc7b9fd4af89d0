#pragma once

#include "cli/command.h"
#include "cli/output.h"
#include "node/admin/http.h"

namespace vrlog::cli {

// --admin, --json, --timeout and the TLS files.
std::vector<Option> make_admin_options(const std::string& default_timeout);

// For wait_until_done: returns the message of an error that a restart or failover can cause, and
// fails with any other error.
Result<std::string> describe_transient_error(const Error& error);

// Calls the admin API through any of several nodes.
class AdminClient {
 public:
  explicit AdminClient(const Arguments& arguments);
  AdminClient(std::vector<io::Address> addresses, std::optional<node::TlsFiles> tls,
              Duration timeout)
      : addresses_(std::move(addresses)), tls_(std::move(tls)), timeout_(timeout) {}

  // Returns kIo if no node answers. An operation that changes state is never sent twice.
  Result<Json> call_operation(std::string_view operation, const Json& arguments = Json::object());
  std::size_t get_address_count() const { return addresses_.size(); }

 private:
  // Fails if the node is down, paused or still booting.
  Result<> probe_node(const io::Address& address) const;

  // The first address is the last one that answered.
  std::vector<io::Address> addresses_;
  std::optional<node::TlsFiles> tls_;
  Duration timeout_;
};

}  // namespace vrlog::cli
