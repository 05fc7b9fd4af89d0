#pragma once

#include "cli/kafka/connection.h"
#include "cli/mirror/options.h"

// The configuration of librdkafka for the source. Each property has one name, whichever of its
// aliases --from-config uses.
namespace vrlog::cli {

inline constexpr const char* kBootstrapProperty = "bootstrap.servers";
inline constexpr const char* kProtocolProperty = "security.protocol";
inline constexpr const char* kMechanismProperty = "sasl.mechanism";

// Merges --from-config and the other --from options, which take precedence. Refuses a property that
// would disable one of them. Requires load_rdkafka.
Result<Properties> parse_source_properties(const Arguments& arguments);

// Returns the equivalent for vrlog's own client, or kUnsupportedVersion if it lacks a property.
Result<KafkaCredentials> convert_to_credentials(Properties properties);

}  // namespace vrlog::cli
