#include "kafka/connection/transaction_traits.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

namespace vrlog::kafka {
namespace {

// Their release n needs at least release n of librdkafka.
constexpr std::array<std::string_view, 4> kLibrdkafkaNames{
    "librdkafka", "confluent-kafka-dotnet", "confluent-kafka-go", "confluent-kafka-python"};

// Returns the major and the minor number at the start of version, or 0 for a missing one.
std::pair<int, int> parse_release(std::string_view version) {
  if (version.starts_with('v')) version.remove_prefix(1);
  std::pair<int, int> release;
  const char* end = version.data() + version.size();
  const char* separator = std::from_chars(version.data(), end, release.first).ptr;
  if (separator != end) std::from_chars(separator + 1, end, release.second);
  return release;
}

std::pair<int, int> parse_librdkafka_release(std::string_view name, std::string_view version) {
  // A wrapper appends the release of the library to its own.
  constexpr std::string_view kPrefix = "rdkafka-";
  if (const std::size_t position = version.rfind(kPrefix); position != std::string_view::npos)
    return parse_release(version.substr(position + kPrefix.size()));
  return parse_release(std::ranges::count(kLibrdkafkaNames, name) > 0 ? version : "0");
}

}  // namespace

TransactionTraits parse_transaction_traits(std::string_view software_name,
                                           std::string_view software_version) {
  return {.renews_epoch_after_abort =
              parse_librdkafka_release(software_name, software_version).first >= 2,
          .awaits_api_versions =
              software_name == "sarama" && parse_release(software_version) >= std::pair(1, 46),
          .needs_leader_hint = software_name == "kgo"};
}

}  // namespace vrlog::kafka
