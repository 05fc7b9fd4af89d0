#pragma once

#include <librdkafka/rdkafka.h>

#include <memory>
#include <span>

#include "base/result.h"

// librdkafka is loaded when `vrlog mirror` starts, so that no other command needs it.
namespace vrlog::cli {

// clang-format off
#define VRLOG_RDKAFKA_FUNCTIONS(FUNCTION) \
  FUNCTION(AdminOptions_destroy) FUNCTION(AdminOptions_new) FUNCTION(AdminOptions_set_broker) \
  FUNCTION(AdminOptions_set_request_timeout) FUNCTION(ConfigEntry_name) \
  FUNCTION(ConfigEntry_synonyms) FUNCTION(ConfigResource_name) \
  FUNCTION(ConfigEntry_source) FUNCTION(ConfigEntry_value) FUNCTION(ConfigResource_configs) \
  FUNCTION(ConfigResource_destroy) FUNCTION(ConfigResource_error) FUNCTION(ConfigResource_new) \
  FUNCTION(ConsumerGroupListing_group_id) FUNCTION(DescribeConfigs) \
  FUNCTION(DescribeConfigs_result_resources) FUNCTION(ListConsumerGroupOffsets) \
  FUNCTION(ListConsumerGroupOffsets_destroy) FUNCTION(ListConsumerGroupOffsets_new) \
  FUNCTION(ListConsumerGroupOffsets_result_groups) FUNCTION(ListConsumerGroups) \
  FUNCTION(ListConsumerGroups_result_errors) FUNCTION(ListConsumerGroups_result_valid) \
  FUNCTION(clusterid) FUNCTION(conf_destroy) FUNCTION(conf_new) FUNCTION(conf_set) \
  FUNCTION(conf_set_error_cb) FUNCTION(conf_set_opaque) FUNCTION(conf_set_throttle_cb) \
  FUNCTION(consume_callback_queue) \
  FUNCTION(consume_start_queue) FUNCTION(consume_stop) FUNCTION(destroy) FUNCTION(err2str) \
  FUNCTION(error_code) FUNCTION(event_destroy) FUNCTION(event_error) \
  FUNCTION(get_watermark_offsets) FUNCTION(group_result_error) FUNCTION(group_result_name) \
  FUNCTION(group_result_partitions) FUNCTION(header_get) FUNCTION(header_get_all) \
  FUNCTION(group_list_destroy) FUNCTION(last_error) FUNCTION(list_groups) \
  FUNCTION(mem_free) FUNCTION(message_headers) FUNCTION(message_timestamp) FUNCTION(metadata) \
  FUNCTION(metadata_destroy) FUNCTION(new) FUNCTION(offsets_for_times) FUNCTION(poll) \
  FUNCTION(queue_destroy) FUNCTION(queue_new) FUNCTION(queue_poll) FUNCTION(seek) \
  FUNCTION(topic_destroy) FUNCTION(topic_name) FUNCTION(topic_new) \
  FUNCTION(topic_partition_list_add) FUNCTION(topic_partition_list_destroy) \
  FUNCTION(topic_partition_list_new) FUNCTION(conf_set_connect_cb) FUNCTION(version)
// clang-format on

// The functions are null until load_rdkafka succeeds.
namespace rdkafka {
#define VRLOG_DECLARE_FUNCTION(name) inline decltype(&::rd_kafka_##name) rd_kafka_##name = nullptr;
VRLOG_RDKAFKA_FUNCTIONS(VRLOG_DECLARE_FUNCTION)
#undef VRLOG_DECLARE_FUNCTION
}  // namespace rdkafka

Result<> load_rdkafka();

template <typename Object>
using RdkafkaPointer = std::unique_ptr<Object, void (*)(Object*)>;

template <typename Object>
RdkafkaPointer<Object> own_object(Object* object, void (*destroy_object)(Object*)) {
  return {object, destroy_object};
}

// Returns the array that get_array(object, &count) reports.
auto get_elements(auto get_array, const auto* object) {
  std::size_t count = 0;
  auto* const elements = get_array(object, &count);
  return std::span(elements, count);
}

}  // namespace vrlog::cli
