#pragma once

#include "cli/mirror/options.h"
#include "io/network.h"

namespace vrlog::cli {

// Returns the ID that the source gave topic at its creation. librdkafka 2.0 reports none, so this
// opens a connection of its own. That needs Metadata version 12, no client certificate, and SASL
// PLAIN, SCRAM or none.
Result<std::string> request_topic_id(const io::Address& broker, const Properties& source_properties,
                                     const std::string& topic, Duration timeout);

}  // namespace vrlog::cli
