#pragma once

#include <nlohmann/json_fwd.hpp>

#include <map>
#include <string>

#include "base/result.h"
#include "kafka/traffic_meter.h"

namespace vrlog::node {

// The second element is a partition index or a client ID, or is empty.
using LoadKey = std::pair<std::string, std::string>;

struct LoadRow {
  // Per second. Merging adds them.
  kafka::Traffic rates;
  // A node's append p99 or a consumer group's lag. Merging takes the maximum.
  std::uint64_t level = 0;
};

using LoadTable = std::map<LoadKey, LoadRow>;

// The recent load of some nodes.
struct LoadReport {
  static constexpr std::size_t kMaxRowCount = 100;

  LoadTable topics;
  LoadTable partitions;
  LoadTable users;
  LoadTable clients;
  LoadTable nodes;
  LoadTable groups;
  kafka::Traffic total_rates;
  std::uint64_t node_count = 0;
  // The reason why each of these nodes is not included.
  std::map<std::uint32_t, std::string> missing_nodes;
  bool is_lag_complete = true;

  void merge_report(const LoadReport& other);
  // Keeps the max_row_count highest rows of each table.
  void truncate_tables(std::size_t max_row_count);

  // The JSON text that nodes exchange. Decoding ignores unknown members and further row elements.
  std::string encode_report() const;
  static Result<LoadReport> decode_report(const std::string& text);

  // Returns the response of `cluster.top`.
  nlohmann::json make_response(std::size_t max_row_count) const;
};

}  // namespace vrlog::node
