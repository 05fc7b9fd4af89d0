#pragma once

#include "cli/mirror/options.h"
#include "cli/mirror/partition_id.h"
#include "io/network.h"

// What librdkafka 2.0 does not report about a source. Each function opens a connection of its own,
// and fails if convert_to_credentials does.
namespace vrlog::cli {

// Returns the ID that the source gave topic at its creation. It needs Metadata version 10.
Result<std::string> request_topic_id(const io::Address& broker, const Properties& source_properties,
                                     const std::string& topic, Duration timeout);

// Returns the codec of the batch that holds offset.
Result<partition::Compression> request_batch_codec(const io::Address& leader,
                                                   const Properties& source_properties,
                                                   const PartitionId& id, std::int64_t offset,
                                                   Duration timeout);

}  // namespace vrlog::cli
