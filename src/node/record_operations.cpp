#include "node/record_operations.h"

#include "control/admin/setting_changes.h"
#include "control/retention_delay.h"
#include "node/salvage_operations.h"
#include "partition/requests.h"

namespace vrlog::node {
namespace {

using control::Json;
using partition::PreviewRetentionReply;
using partition::PreviewRetentionRequest;
using partition::Status;

// A partition without a primary delays topic.alter by at most this long.
constexpr Duration kPreviewTimeout = 1s;

// Returns nothing unless config is valid and shortens a limit that is in force.
std::optional<PreviewRetentionRequest> make_preview_request(const control::Topic& topic,
                                                            const Json& config) {
  control::TopicDefinition changed = topic;
  control::TopicSettings& settings = changed.settings;
  if (!control::has_retention_key(&config) || !control::apply_settings(settings, &config))
    return std::nullopt;
  control::delay_retention(topic, changed);
  changed.state.is_compaction_delayed = false;
  if (!changed.state.has_delayed_retention()) return std::nullopt;
  return PreviewRetentionRequest{
      .retention_ms = control::get_requested_limit(settings, "retention.ms"),
      .retention_bytes = control::get_requested_limit(settings, "retention.bytes")};
}

struct Preview {
  PreviewRetentionReply total;
  std::size_t unknown_partition_count = 0;
  std::unique_ptr<io::Timer> timer;
  Function<void(Json)> on_done;

  void finish_preview() {
    if (!on_done) return;
    std::exchange(on_done, nullptr)({{"record_count", total.record_count},
                                     {"bytes", total.size},
                                     {"unknown_partition_count", unknown_partition_count},
                                     // The commands of release 1.5.0 require this key.
                                     {"undelayed_nodes", Json::array()}});
  }
};

void preview_retention(const ShardSet& shards, const control::Topic& topic,
                       const PreviewRetentionRequest& request, Function<void(Json)> on_done) {
  Shard& shard = *shards.shards.front();
  const auto preview = std::make_shared<Preview>(
      Preview{.unknown_partition_count = topic.partitions.size(), .on_done = std::move(on_done)});
  preview->timer = shards.loop.create_timer([state = preview.get()] { state->finish_preview(); });
  preview->timer->start_timer(kPreviewTimeout);
  const Completion completion([preview] { preview->finish_preview(); });
  for (std::uint32_t index = 0; index < topic.partitions.size(); ++index) {
    auto on_reply = [preview,
                     finish_part = completion.add_part()](const vsr::Reply& reply) mutable {
      const auto body = partition::parse_reply<PreviewRetentionReply>(reply);
      if (body && body->status == Status::kOk) {
        preview->total.record_count += body->record_count;
        preview->total.size += body->size;
        --preview->unknown_partition_count;
      }
      finish_part();
    };
    shard.get_router().submit_request({topic.id, index}, partition::make_request(request),
                                      std::move(on_reply));
  }
  completion.seal_parts();
}

Result<GroupId> select_restorable_group(const control::ClusterMetadata& metadata,
                                        const Json& arguments) {
  TRY(control::Arguments::parse_object(arguments, "topic partition"));
  const GroupId group = TRY(parse_group(metadata, arguments));
  const control::Topic& topic = *metadata.find_topic(group.topic);
  if (topic.format_version >= partition::UndeleteRecordsRequest::kFirstVersion) return group;
  return make_error(ErrorCode::kFailedPrecondition,
                    "topic {:?} is at format version {}, in which records are deleted at once",
                    topic.name, topic.format_version);
}

Result<Json> make_undelete_response(const vsr::Reply& reply) {
  const auto body = partition::parse_reply<partition::DeleteRecordsReply>(reply);
  if (!body || body->status == Status::kRetry) {
    return make_error(ErrorCode::kTimeout,
                      "the outcome is unknown: the partition's primary did not answer");
  }
  if (body->status == Status::kOk) return Json{{"start_offset", body->low_watermark}};
  return make_error(ErrorCode::kNotFound,
                    "the partition keeps no deleted records; they are kept for "
                    "record_deletion_delay, unless the disk is full");
}

}  // namespace

void alter_topic(const ShardSet& shards, control::Agent& agent, Duration record_deletion_delay,
                 const Json& arguments, control::ClientCheck is_client_connected,
                 control::Agent::AdminCallback on_done) {
  const std::shared_ptr<const control::ClusterMetadata> metadata =
      shards.shards.front()->get_view().metadata;
  const control::Topic* topic = nullptr;
  if (arguments.contains("config") && arguments.value("name", Json()).is_string())
    topic = metadata->find_topic(arguments.at("name").get<std::string>());
  std::optional<PreviewRetentionRequest> request;
  if (topic != nullptr) request = make_preview_request(*topic, arguments.at("config"));
  if (!request)
    return agent.call_admin_for_client("topic.alter", arguments, is_client_connected,
                                       std::move(on_done));
  if (arguments.value("force", Json()) != Json(true))
    request->delay_ms = record_deletion_delay / 1ms;
  // The preview comes first, because a forced change deletes at once.
  auto on_preview = [&agent, arguments, is_client_connected,
                     on_done = std::move(on_done)](Json preview) mutable {
    agent.call_admin_for_client("topic.alter", arguments, is_client_connected,
                                [preview = std::move(preview),
                                 on_done = std::move(on_done)](Result<Json> response) mutable {
                                  if (response) (*response)["expiring"] = std::move(preview);
                                  on_done(std::move(response));
                                });
  };
  preview_retention(shards, *topic, *request, std::move(on_preview));
}

void undelete_records(const ShardSet& shards, const Json& arguments,
                      control::Agent::AdminCallback on_done) {
  Shard& shard = *shards.shards.front();
  const Result<GroupId> group = select_restorable_group(*shard.get_view().metadata, arguments);
  if (!group) return on_done(tl::unexpected(group.error()));
  // A repetition would find nothing to restore, or undo a later deletion.
  vsr::Request request = partition::make_request(partition::UndeleteRecordsRequest{});
  request.is_ordered = true;
  const MonotonicTime now = shards.loop.get_monotonic_time();
  shard.get_router().submit_unsequenced_request(
      *group, std::move(request), {now, now},
      [on_done = std::move(on_done)](const vsr::Reply& reply) mutable {
        on_done(make_undelete_response(reply));
      });
}

}  // namespace vrlog::node
