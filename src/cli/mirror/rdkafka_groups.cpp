#include "cli/mirror/rdkafka_groups.h"

#include <cstring>

#include "cli/mirror/copy_progress.h"
#include "cli/mirror/source_client.h"

namespace vrlog::cli {
namespace {

Result<std::set<std::string>> list_group_ids(SourceClient& client) {
  const auto queue = client.create_queue();
  rdkafka::rd_kafka_ListConsumerGroups(client.get_handle(), client.create_admin_options().get(),
                                       queue.get());
  const auto event = TRY(client.wait_for_result(queue.get(), "ListGroups"));
  for (const auto* error :
       get_elements(rdkafka::rd_kafka_ListConsumerGroups_result_errors, event.get()))
    TRY(client.check_error(rdkafka::rd_kafka_error_code(error), "ListGroups"));
  std::set<std::string> groups;
  for (const auto* group :
       get_elements(rdkafka::rd_kafka_ListConsumerGroups_result_valid, event.get()))
    groups.emplace(rdkafka::rd_kafka_ConsumerGroupListing_group_id(group));
  // That listing omits the groups of other protocol types. This one omits unreachable brokers.
  const rd_kafka_group_list* list = nullptr;
  const rd_kafka_resp_err_t error =
      rdkafka::rd_kafka_list_groups(client.get_handle(), nullptr, &list, kSourceTimeoutMs);
  const auto owner = own_object(list, rdkafka::rd_kafka_group_list_destroy);
  TRY(client.check_error(error, "DescribeGroups"));
  for (const rd_kafka_group_info& group : std::span(list->groups, list->group_cnt))
    groups.emplace(group.group);
  return groups;
}

Result<SourceCommits> fetch_concurrently(SourceClient& client, std::span<const std::string> groups,
                                         const std::vector<PartitionId>& ids) {
  // librdkafka frees a request twice if it finds the coordinator after the request's timeout. So
  // the request gets the largest one, and the caller destroys the handle when the wait ends first.
  constexpr int kMaxRequestTimeoutMs = 3'600'000;
  const auto options = client.create_admin_options(kMaxRequestTimeoutMs);
  const auto queue = client.create_queue();
  const auto partitions = create_partition_list(ids, RD_KAFKA_OFFSET_INVALID);
  for (const std::string& group : groups) {
    auto* request = rdkafka::rd_kafka_ListConsumerGroupOffsets_new(group.c_str(), partitions.get());
    rdkafka::rd_kafka_ListConsumerGroupOffsets(client.get_handle(), &request, 1, options.get(),
                                               queue.get());
    rdkafka::rd_kafka_ListConsumerGroupOffsets_destroy(request);
  }
  std::map<std::string, GroupCommits> commits;
  for (std::size_t count = 0; count < groups.size(); ++count) {
    const auto event = TRY(client.wait_for_result(queue.get(), "OffsetFetch", kSourceTimeoutMs));
    const auto* result =
        get_elements(rdkafka::rd_kafka_ListConsumerGroupOffsets_result_groups, event.get()).front();
    const std::string group = rdkafka::rd_kafka_group_result_name(result);
    const std::string subject = fmt::format("group {:?}", group);
    TRY(client.check_error(
        rdkafka::rd_kafka_error_code(rdkafka::rd_kafka_group_result_error(result)), subject));
    const auto* list = rdkafka::rd_kafka_group_result_partitions(result);
    commits.try_emplace(group);
    if (list == nullptr) continue;
    for (const rd_kafka_topic_partition_t& element : std::span(list->elems, list->cnt)) {
      TRY(client.check_error(element.err, subject));
      if (element.offset < 0) continue;
      // librdkafka reports the full size, but keeps no byte after a null character.
      const char* const text =
          element.metadata_size == 0 ? "" : static_cast<const char*>(element.metadata);
      const std::string metadata(text, strnlen(text, element.metadata_size));
      commits[group][{element.topic, element.partition}] = {
          element.offset, metadata, metadata.size() < element.metadata_size};
    }
  }
  return commits;
}

class RdkafkaGroups final : public SourceGroups {
 public:
  RdkafkaGroups(const Properties& properties, std::string reason)
      : properties_(properties), reason_(std::move(reason)) {}

  Result<GroupListing> list_groups(const std::vector<PartitionId>& /*ids*/) override {
    Result<std::set<std::string>> groups = list_group_ids(*TRY(get_client()));
    // librdkafka never forgets a broker, and its ListGroups waits for each one that it knows.
    if (!groups) client_.reset();
    return GroupListing{.groups = TRY(std::move(groups)),
                        .incompleteness_reason =
                            reason_ + ", and it cannot show that its list of groups is complete"};
  }

  Result<SourceCommits> fetch_commits(std::span<const std::string> groups,
                                      const std::vector<PartitionId>& ids) override {
    constexpr std::size_t kMaxConcurrentRequestCount = 64;
    SourceCommits commits;
    while (!groups.empty()) {
      const std::size_t count = std::min(groups.size(), kMaxConcurrentRequestCount);
      Result<SourceCommits> part = fetch_concurrently(*TRY(get_client()), groups.first(count), ids);
      if (!part) client_.reset();
      commits.merge(TRY(std::move(part)));
      groups = groups.subspan(count);
    }
    return commits;
  }

 private:
  Result<SourceClient*> get_client() {
    if (client_) return client_.get();
    Properties properties = properties_;
    // Without a group.id, librdkafka dereferences a null pointer after a coordinator error of
    // OffsetFetch. It only finds this group's coordinator, and a denial affects no other request.
    properties["group.id"] = kPositionGroup;
    client_ = TRY(SourceClient::create_client(std::move(properties)));
    return client_.get();
  }

  const Properties& properties_;
  const std::string reason_;
  std::unique_ptr<SourceClient> client_;
};

}  // namespace

std::unique_ptr<SourceGroups> create_rdkafka_groups(const Properties& properties,
                                                    std::string reason) {
  return std::make_unique<RdkafkaGroups>(properties, std::move(reason));
}

}  // namespace vrlog::cli
