#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"

namespace vrlog::kafka {

struct Traffic {
  std::uint64_t appended_bytes = 0;
  std::uint64_t appended_records = 0;
  std::uint64_t fetched_bytes = 0;

  std::uint64_t get_total_bytes() const { return appended_bytes + fetched_bytes; }

  Traffic& operator+=(const Traffic& other) {
    appended_bytes += other.appended_bytes;
    appended_records += other.appended_records;
    fetched_bytes += other.fetched_bytes;
    return *this;
  }
};

// Immutable, so that a sample can take it to another thread.
struct ClientIdentity {
  // Longer client IDs are truncated.
  static constexpr std::size_t kMaxClientIdSize = 128;

  std::string user_name;
  std::string client_id;
  std::uint64_t user_hash = 0;
  // Of user_name and client_id. Partitions store it, so it must be the same in every build.
  std::uint64_t hash = 0;
};

using ClientIdentityPointer = std::shared_ptr<const ClientIdentity>;

// Replaces identity if it is null or has another user_name or client_id.
void update_identity(ClientIdentityPointer& identity, std::string_view user_name,
                     std::string_view client_id);

struct ClientTraffic {
  ClientIdentityPointer identity;
  Traffic traffic;
};

// The traffic of one Server since its previous sample.
struct TrafficSample {
  absl::flat_hash_map<GroupId, Traffic> partitions;
  // By ClientIdentity::user_hash.
  absl::flat_hash_map<std::uint64_t, ClientTraffic> users;
  // The heaviest clients. A client that was evicted has lost its earlier counts.
  std::vector<ClientTraffic> clients;
};

// Counts partitions and users exactly. Clients choose their IDs, so they share a fixed,
// set-associative table in which each set runs the Space-Saving algorithm on bytes.
class TrafficMeter {
 public:
  static constexpr std::size_t kMaxClientCount = 1024;

  void record_traffic(GroupId partition, const ClientIdentityPointer& identity,
                      const Traffic& traffic);
  TrafficSample take_sample();

 private:
  static constexpr std::size_t kSetSize = 8;

  struct Slot {
    std::uint64_t hash = 0;
    // The bytes of all clients that have occupied the slot.
    std::uint64_t weight = 0;
  };

  // Empty until the first traffic of a sample. Otherwise parallel to sample_.clients.
  std::vector<Slot> slots_;
  TrafficSample sample_;
};

}  // namespace vrlog::kafka
