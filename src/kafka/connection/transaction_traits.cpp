#include "kafka/connection/transaction_traits.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace vrlog::kafka {
namespace {

// Their release n needs at least release n of librdkafka.
constexpr std::array<std::string_view, 4> kLibrdkafkaNames{
    "librdkafka", "confluent-kafka-dotnet", "confluent-kafka-go", "confluent-kafka-python"};

// Returns 0 unless version starts with a number.
int parse_major_release(std::string_view version) {
  if (version.starts_with('v')) version.remove_prefix(1);
  int release = 0;
  std::from_chars(version.data(), version.data() + version.size(), release);
  return release;
}

int parse_librdkafka_release(std::string_view name, std::string_view version) {
  // A wrapper appends the release of the library to its own.
  constexpr std::string_view kPrefix = "rdkafka-";
  if (const std::size_t position = version.rfind(kPrefix); position != std::string_view::npos)
    return parse_major_release(version.substr(position + kPrefix.size()));
  return parse_major_release(std::ranges::count(kLibrdkafkaNames, name) > 0 ? version : "0");
}

}  // namespace

TransactionTraits parse_transaction_traits(std::string_view software_name,
                                           std::string_view software_version) {
  return {
      .renews_epoch_after_abort = parse_librdkafka_release(software_name, software_version) >= 2,
      .awaits_api_versions = software_name == "sarama",
      .needs_leader_hint = software_name == "kgo"};
}

}  // namespace vrlog::kafka
