#pragma once

#include <filesystem>

#include "io/linux/linux_event_loop.h"
#include "io/linux/tls_context.h"
#include "node/config/config.h"

namespace vrlog::node {

// Loads the TLS files that config names. Returns kRefused unless peers and clients that trust
// tls_ca_file would accept the certificate now, for this node_id and the advertised hosts.
Result<io::LoopOptions> make_loop_options(const NodeConfig& config);

// Keeps the certificates of a running node equal to its files, as long as those are acceptable.
class CertificateMonitor {
 public:
  // config must outlive the monitor, which must be created before the files are first loaded.
  explicit CertificateMonitor(const NodeConfig& config) : config_(config) {}

  // Reloads the contexts of served if the files have changed or were refused, or if is_forced.
  // Returns whether it tried. Beside an unacceptable certificate or key, it reloads the CA file.
  bool reload_certificates(const io::LoopOptions& served, bool is_forced);

  bool has_refused_files() const { return !refusal_reason_.empty(); }

  // Records a process problem while the served certificate or its replacement is unacceptable.
  void record_problems(const io::LoopOptions& served) const;

 private:
  std::vector<std::filesystem::file_time_type> read_modification_times() const;

  const NodeConfig& config_;
  std::vector<std::filesystem::file_time_type> modification_times_ = read_modification_times();
  std::string refusal_reason_;
};

}  // namespace vrlog::node
