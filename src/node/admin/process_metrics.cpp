#include <openssl/pem.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "io/linux/linux_event_loop.h"
#include "node/admin/metric_set.h"
#include "node/admin/metrics.h"

namespace vrlog::node {
namespace {

std::optional<std::time_t> read_expiry_time(const std::string& certificate_file) {
  const std::shared_ptr<BIO> file(BIO_new_file(certificate_file.c_str(), "re"), BIO_free);
  const std::shared_ptr<X509> certificate(
      file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  std::tm time{};
  if (!certificate || !ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time))
    return std::nullopt;
  return timegm(&time);
}

}  // namespace

std::string format_process_metrics(const NodeConfig& config) {
  const NodeOptions& options = config.options;
  MetricSet set;
  set.add_gauge("build_info", "The running binary.", 1,
                fmt::format("node_id=\"{}\",version={:?},build_id={:?}", options.node_id,
                            options.build_version, options.build_id));
  set.add_gauge("max_format_version", "The highest format version of the running binary.",
                options.format_versions.max.value);
  set.add_counter("cpu_seconds", "CPU time of the process.",
                  static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  if (std::uint64_t virtual_pages = 0, resident_pages = 0;
      std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages) {
    set.add_gauge("resident_memory_bytes", "Resident memory.", resident_pages * getpagesize());
  }
  if (const auto space = io::get_linux_disk().get_space(options.data_directory)) {
    set.add_gauge("disk_size_bytes", "The size of the data file system.", space->total_bytes);
    set.add_gauge("disk_available_bytes", "Its available space.", space->available_bytes);
  }
  for (const auto& [kind, path] :
       {std::pair{"node", config.tls_certificate_file}, std::pair{"ca", config.tls_ca_file}}) {
    if (const auto time = path.empty() ? std::nullopt : read_expiry_time(path)) {
      set.add_gauge("certificate_expiry_timestamp_seconds", "When the certificate expires.", *time,
                    fmt::format("certificate={:?}", kind));
    }
  }
  return set.format_text();
}

}  // namespace vrlog::node
