#include "node/mirror_lag.h"

namespace vrlog::node {

void store_mirror_lag(const MirrorLag& lag, nlohmann::json& progress) {
  nlohmann::json& json = progress["lag"] = {{"record_count", lag.record_count},
                                            {"is_source_growing", lag.is_source_growing},
                                            {"source_partition_count", lag.source_partition_count},
                                            {"promotion_count", lag.promotion_count},
                                            {"session_id", lag.session_id},
                                            {"comparison_number", lag.comparison_number}};
  if (lag.expiry_time) json["expiry_time_ms"] = lag.expiry_time->time_since_epoch().count();
}

std::optional<MirrorLag> load_mirror_lag(const nlohmann::json& progress) {
  try {
    const nlohmann::json& json = progress.at("lag");
    MirrorLag lag{.record_count = json.at("record_count"),
                  .is_source_growing = json.at("is_source_growing"),
                  .source_partition_count = json.at("source_partition_count"),
                  .promotion_count = json.at("promotion_count"),
                  .session_id = json.at("session_id"),
                  .comparison_number = json.at("comparison_number")};
    if (json.contains("expiry_time_ms"))
      lag.expiry_time = WallTime(json.at("expiry_time_ms").get<std::int64_t>() * 1ms);
    return lag;
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

void erase_mirror_lag(nlohmann::json& progress) { progress.erase("lag"); }

}  // namespace vrlog::node
