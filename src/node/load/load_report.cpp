#include "node/load/load_report.h"

#include "control/admin/arguments.h"

namespace vrlog::node {
namespace {

using control::Json;

// The names of a table and its columns in the response. Null omits a column.
struct TableLayout {
  const char* name;
  LoadTable LoadReport::* table;
  const char* first_key;
  const char* second_key = nullptr;
  const char* level = nullptr;
};

constexpr auto kTableLayouts = std::to_array<TableLayout>({
    {"topics", &LoadReport::topics, "topic"},
    {"partitions", &LoadReport::partitions, "topic", "partition"},
    {"users", &LoadReport::users, "user"},
    {"clients", &LoadReport::clients, "user", "client_id"},
    {"nodes", &LoadReport::nodes, "rack", "node_id", "append_p99_us"},
    {"groups", &LoadReport::groups, "group", nullptr, "lag"},
});

// Returns at most max_row_count rows, by descending level and then bytes.
std::vector<const LoadTable::value_type*> rank_rows(const LoadTable& table,
                                                    std::size_t max_row_count) {
  std::vector<const LoadTable::value_type*> rows;
  for (const auto& row : table) rows.push_back(&row);
  std::ranges::sort(rows, [](const auto* left, const auto* right) {
    const auto get_rank = [](const LoadRow& row) {
      return std::pair(row.level, row.rates.get_total_bytes());
    };
    const auto order = get_rank(left->second) <=> get_rank(right->second);
    return std::is_eq(order) ? left->first < right->first : std::is_gt(order);
  });
  rows.resize(std::min(rows.size(), max_row_count));
  return rows;
}

Json encode_rates(const kafka::Traffic& rates) {
  return {rates.appended_bytes, rates.appended_records, rates.fetched_bytes};
}

kafka::Traffic decode_rates(const Json& json) { return {json.at(0), json.at(1), json.at(2)}; }

Json make_rates_json(const kafka::Traffic& rates) {
  return {{"appended_bytes_per_second", rates.appended_bytes},
          {"appended_records_per_second", rates.appended_records},
          {"fetched_bytes_per_second", rates.fetched_bytes}};
}

Json make_row_json(const TableLayout& layout, const LoadKey& key, const LoadRow& row) {
  Json json = layout.table == &LoadReport::groups ? Json() : make_rates_json(row.rates);
  json[layout.first_key] = key.first;
  if (layout.second_key != nullptr) {
    json[layout.second_key] = layout.table == &LoadReport::clients
                                  ? Json(key.second)
                                  : control::parse_json(key.second).value_or(Json());
  }
  if (layout.level != nullptr) json[layout.level] = row.level;
  return json;
}

}  // namespace

void LoadReport::merge_report(const LoadReport& other) {
  for (const TableLayout& layout : kTableLayouts) {
    for (const auto& [key, other_row] : other.*layout.table) {
      LoadRow& row = (this->*layout.table)[key];
      row.rates += other_row.rates;
      row.level = std::max(row.level, other_row.level);
    }
  }
  total_rates += other.total_rates;
  node_count += other.node_count;
  missing_nodes.insert(other.missing_nodes.begin(), other.missing_nodes.end());
  is_lag_complete &= other.is_lag_complete;
}

void LoadReport::truncate_tables(std::size_t max_row_count) {
  for (const TableLayout& layout : kTableLayouts) {
    LoadTable kept;
    for (const auto* row : rank_rows(this->*layout.table, max_row_count)) kept.insert(*row);
    this->*layout.table = std::move(kept);
  }
}

std::string LoadReport::encode_report() const {
  Json json{{"total_rates", encode_rates(total_rates)},
            {"node_count", node_count},
            {"missing_nodes", missing_nodes},
            {"is_lag_complete", is_lag_complete}};
  for (const TableLayout& layout : kTableLayouts) {
    Json& rows = json[layout.name] = Json::array();
    for (const auto& [key, row] : this->*layout.table)
      rows.push_back({key.first, key.second, encode_rates(row.rates), row.level});
  }
  return control::serialize_json(json);
}

Result<LoadReport> LoadReport::decode_report(const std::string& text) try {
  const Json json = Json::parse(text);
  LoadReport report{.total_rates = decode_rates(json.at("total_rates")),
                    .node_count = json.at("node_count"),
                    .is_lag_complete = json.at("is_lag_complete")};
  json.at("missing_nodes").get_to(report.missing_nodes);
  for (const TableLayout& layout : kTableLayouts) {
    for (const Json& row : json.at(layout.name)) {
      // Keys that differed only in invalid UTF-8 are equal now.
      LoadRow& decoded = (report.*layout.table)[row.get<LoadKey>()];
      decoded.rates += decode_rates(row.at(2));
      decoded.level = row.at(3);
    }
  }
  return report;
} catch (const Json::exception& error) {
  return make_error(ErrorCode::kCorruption, "its report is invalid: {}", error.what());
}

Json LoadReport::make_response(std::size_t max_row_count) const {
  Json response = make_rates_json(total_rates);
  response["node_count"] = node_count + missing_nodes.size();
  response["is_lag_complete"] = is_lag_complete;
  response["missing_nodes"] = Json::array();
  for (const auto& [node, reason] : missing_nodes)
    response["missing_nodes"].push_back({{"node_id", node}, {"reason", reason}});
  for (const TableLayout& layout : kTableLayouts) {
    Json& rows = response[layout.name] = Json::array();
    for (const auto* row : rank_rows(this->*layout.table, max_row_count))
      rows.push_back(make_row_json(layout, row->first, row->second));
  }
  return response;
}

}  // namespace vrlog::node
