#pragma once

#include <string_view>

namespace vrlog::kafka {

// How a client library reacts to the defence against late requests.
struct TransactionTraits {
  // librdkafka from 2.0: after UNKNOWN_PRODUCER_ID for an abort, it requests the next epoch and
  // reports success.
  bool renews_epoch_after_abort = false;
  // sarama from 1.38: it sends no other request while it awaits the ApiVersions response. Its
  // software_version can be that of the application.
  bool awaits_api_versions = false;
  // franz-go: it repeats a refused batch only after a Metadata refresh, at most every 5 s, unless
  // the refusal has a leader hint.
  bool needs_leader_hint = false;
};

// The arguments are those of ApiVersions.
TransactionTraits parse_transaction_traits(std::string_view software_name,
                                           std::string_view software_version);

// kafka-python 2.2 and 2.3 never complete a TxnOffsetCommit that gets an error. They name their
// software only on their first connection.
constexpr bool is_kafka_python_producer(std::string_view client_id) {
  return client_id.starts_with("kafka-python-producer-");
}

}  // namespace vrlog::kafka
