#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "format/features.h"
#include "format/version.h"
#include "kafka/protocol/errors.h"

// A Kafka message declares its fields once, in wire order, with the API versions that have them:
//
//   static void visit_fields(auto& self, auto& field) {
//     field("index", self.index);
//     field("leader_epoch", self.leader_epoch, since(7));
//   }
//
// A field is an integer, bool, KafkaError, Uuid, std::string, Buffer, vector, or another such type.
// std::optional marks a nullable string or array, or a tagged structure. A field that a version
// lacks is not encoded, and decoding leaves it unchanged.
//
// The same list is a valid format field list, so a message can travel between nodes. It then has
// all its fields, and the schema fingerprint covers them.
namespace vrlog::kafka::protocol {

using ApiVersion = std::int16_t;

inline constexpr ApiVersion kNoVersion = INT16_MAX;
inline constexpr int kUntagged = -1;

struct FieldVersions {
  ApiVersion min = 0;
  ApiVersion max = kNoVersion;
  int tag = kUntagged;
  // Set it for a field that is added to a message that travels between nodes.
  format::VersionRange format_versions;

  constexpr bool contains(ApiVersion version) const { return min <= version && version <= max; }
  constexpr operator format::VersionRange() const { return format_versions; }
};

constexpr FieldVersions since(ApiVersion min) { return {.min = min}; }
constexpr FieldVersions between(ApiVersion min, ApiVersion max) { return {.min = min, .max = max}; }
// For a field that only a client and its node exchange. It is empty between nodes. The format that
// added it keeps the fingerprints of earlier ones unchanged.
constexpr FieldVersions client_only_since(ApiVersion min, Feature feature) {
  return {.min = min, .format_versions = {.min = get_first_version(feature)}};
}
constexpr FieldVersions tagged_since(ApiVersion min, int tag) { return {.min = min, .tag = tag}; }

// Each request type has `static constexpr Api kApi` and `using Response`.
struct Api {
  std::string_view name;
  std::int16_t key = 0;
  ApiVersion min_version = 0;
  ApiVersion max_version = 0;
  ApiVersion first_flexible_version = kNoVersion;
};

struct Uuid {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  auto operator<=>(const Uuid&) const = default;
};

// A field of no bytes. The encoder stores its output position here, so that the fixed-size fields
// that follow can be overwritten later.
struct EncodedPosition {
  mutable std::size_t value = 0;
};

struct Outcome {
  KafkaError error;
  std::optional<std::string> error_message;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("error_message", self.error_message);
  }
};

struct NamedResult : Outcome {
  std::string name;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    Outcome::visit_fields(self, field);
  }
};

template <typename Element>
struct DescriptionResponse : Outcome {
  std::int32_t throttle_time_ms = 0;
  std::vector<Element> results;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms);
    Outcome::visit_fields(self, field);
    field("results", self.results);
  }
};

template <typename Element, ApiVersion kFirstThrottleVersion>
struct ChangeResponse {
  std::int32_t throttle_time_ms = 0;
  std::vector<Element> results;

  static void visit_fields(auto& self, auto& field) {
    field("throttle_time_ms", self.throttle_time_ms, since(kFirstThrottleVersion));
    field("results", self.results);
  }
};

template <typename Partition>
struct TopicPartitions {
  std::string name;
  std::vector<Partition> partitions;

  static void visit_fields(auto& self, auto& field) {
    field("name", self.name);
    field("partitions", self.partitions);
  }
};

template <typename Partition>
using TopicList = std::vector<TopicPartitions<Partition>>;

struct Broker {
  std::int32_t node_id = -1;
  std::string host;
  std::int32_t port = 0;
  std::optional<std::string> rack;

  static void visit_fields(auto& self, auto& field) {
    field("node_id", self.node_id);
    field("host", self.host);
    field("port", self.port);
    field("rack", self.rack, since(self.kFirstVersionWithRack));
  }

  static constexpr ApiVersion kFirstVersionWithRack = 1;
};

struct LeaderHint {
  std::int32_t leader_id = -1;
  std::int32_t leader_epoch = -1;

  static void visit_fields(auto& self, auto& field) {
    field("leader_id", self.leader_id);
    field("leader_epoch", self.leader_epoch);
  }
};

}  // namespace vrlog::kafka::protocol
