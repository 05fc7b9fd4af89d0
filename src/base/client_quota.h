#pragma once

#include <boost/describe/enum.hpp>

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

// Limits on what Kafka clients may use of each node. docs/operating/quotas.md explains them.
namespace vrlog {

BOOST_DEFINE_FIXED_ENUM_CLASS(QuotaKind, std::uint8_t, kProducerByteRate, kConsumerByteRate,
                              kRequestRate, kRequestPercentage)
// In the order of QuotaKind.
inline constexpr std::array<std::string_view, 4> kQuotaKeys{
    "producer_byte_rate", "consumer_byte_rate", "request_rate", "request_percentage"};

// Limits are stored in thousandths.
inline constexpr double kQuotaScale = 1000;
using QuotaLimits = std::map<QuotaKind, std::uint64_t>;

// kShared: all names share the quota. kDefault: each name has one of its own.
BOOST_DEFINE_FIXED_ENUM_CLASS(QuotaScope, std::uint8_t, kNamed, kDefault, kShared)

struct QuotaSelector {
  QuotaScope scope = QuotaScope::kShared;
  // Empty unless scope is kNamed.
  std::string name;

  auto operator<=>(const QuotaSelector&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("scope", self.scope);
    field("name", self.name);
  }
};

struct QuotaEntity {
  QuotaSelector user;
  QuotaSelector client_id;

  auto operator<=>(const QuotaEntity&) const = default;

  static void visit_fields(auto& self, auto& field) {
    field("user", self.user);
    field("client_id", self.client_id);
  }
};

using QuotaTable = std::map<QuotaEntity, QuotaLimits>;

}  // namespace vrlog
