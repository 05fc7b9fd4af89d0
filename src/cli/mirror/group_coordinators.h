#pragma once

#include "cli/kafka/client.h"

namespace vrlog::cli {

// A Kafka broker lists only the groups of the partitions of __consumer_offsets that it leads, and
// reports no error for the others. So a listing is complete only if each of them has had one leader
// before and after it.
class GroupCoordinators {
 public:
  // Broker IDs in a fixed order, with -1 for a partition without a leader. It is empty if the
  // source shows no such topic.
  using Leaders = std::vector<std::int32_t>;

  Result<Leaders> fetch_leaders(KafkaClient& client);

 private:
  // The source logs each denial.
  bool is_topic_denied_ = false;
};

}  // namespace vrlog::cli
