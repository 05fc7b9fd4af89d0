#include <unistd.h>

#include <ctime>
#include <fstream>

#include "io/linux/linux_event_loop.h"
#include "node/admin/metric_set.h"
#include "node/admin/metrics.h"

namespace vrlog::node {

std::string format_process_metrics(const NodeConfig& config,
                                   const std::optional<io::CertificateExpiry>& expiry) {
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
  for (const std::string& path : options.list_data_directories()) {
    const auto space = io::get_linux_disk().get_space(path);
    if (!space) continue;
    const std::string labels =
        options.data_directories.empty() ? "" : fmt::format("data_directory={:?}", path);
    set.add_gauge("disk_size_bytes", "The size of the data file system.", space->total_bytes,
                  labels);
    set.add_gauge("disk_available_bytes", "Its available space.", space->available_bytes, labels);
    set.add_gauge("disk_inodes", "Its inodes, or 0 if it has no limit.", space->total_inodes,
                  labels);
    set.add_gauge("disk_available_inodes", "Its available inodes.", space->available_inodes,
                  labels);
  }
  if (!expiry) return set.format_text();
  for (const auto& [kind, time] :
       {std::pair{"node", expiry->certificate_time}, std::pair{"ca", expiry->authority_time}}) {
    set.add_gauge("certificate_expiry_timestamp_seconds", "When the served certificate expires.",
                  time, fmt::format("certificate={:?}", kind));
  }
  return set.format_text();
}

}  // namespace vrlog::node
