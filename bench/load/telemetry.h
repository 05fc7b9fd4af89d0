#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <string>

namespace vrlog::bench {

enum class PayloadKind : std::uint8_t { kRandom, kJson, kBinary };

inline std::map<std::string, PayloadKind> list_payload_kinds() {
  return {{"random", PayloadKind::kRandom},
          {"json", PayloadKind::kJson},
          {"binary", PayloadKind::kBinary}};
}

// Returns a record value: 100 random bytes, or an event of one of 5,000 devices. Events have four
// schemas, skewed categories and noisy measurements, as JSON or with tagged binary fields.
std::string generate_value(PayloadKind kind, std::int64_t elapsed_ms, std::mt19937_64& random);

}  // namespace vrlog::bench
