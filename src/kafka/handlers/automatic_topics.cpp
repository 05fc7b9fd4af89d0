#include "kafka/handlers/automatic_topics.h"

#include "kafka/handlers/change_log.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/topic_settings.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::size_t kMaxPendingCreationCount = 100;

// The creations that one Metadata request waits for.
struct CreationWait {
  std::size_t pending_count = 1;
  bool has_unknown_outcome = false;
  Task on_done;
};

void finish_wait(Call& call, CreationWait& wait) {
  if (!call.is_active() || !wait.on_done) return;
  call.has_stale_metadata = wait.has_unknown_outcome || wait.pending_count > 0;
  std::exchange(wait.on_done, nullptr)();
}

void create_topic(const CallPointer& call, const std::string& name,
                  const std::shared_ptr<CreationWait>& wait) {
  ++wait->pending_count;
  call->context.backend.change_topic(
      {.kind = TopicChange::Kind::kCreate, .name = name},
      [call] { return call->is_client_connected(); },
      [call, name, wait,
       log = ChangeLog(*call, "AutoCreateTopic")](const Result<ChangedTopic>& topic) {
        call->context.pending_topic_creations.erase(name);
        const KafkaError error = topic ? kNoError : to_topic_error(topic.error());
        wait->has_unknown_outcome |= error == kTopicAlreadyExists || error == kRequestTimedOut ||
                                     (topic && is_missing_topic(call->context.backend, name));
        // Clients repeat the request for as long as it fails.
        if (topic || (error != kTopicAlreadyExists && call->context.admit_refusal_line()))
          log.log_change(fmt::format("topic={:?}", name), error);
        if (--wait->pending_count == 0) finish_wait(*call, *wait);
      });
}

}  // namespace

bool should_create_topics(const Call& call, const MetadataRequest& request) {
  return (request.allows_topic_creation || call.frame.version < kFirstTopicCreationFlagVersion) &&
         !call.has_stale_metadata && call.context.backend.is_topic_creation_automatic();
}

void create_missing_topics(const CallPointer& call, const MetadataRequest& request, Task on_done) {
  if (!should_create_topics(*call, request)) return on_done();
  const auto wait = std::make_shared<CreationWait>(CreationWait{.on_done = std::move(on_done)});
  call->start_timer(kMetadataSyncTimeout, [call, wait] { finish_wait(*call, *wait); });
  std::set<std::string>& pending_names = call->context.pending_topic_creations;
  for (const MetadataRequestTopic& query : *request.topics) {
    if (!is_missing_topic(call->context.backend, query.name)) continue;
    if (!call->has_right(Right::kDescribe, ResourceKind::kTopic, query.name) ||
        !call->has_right(Right::kCreate, ResourceKind::kTopic, query.name)) {
      log_denied_change(*call, "AutoCreateTopic", query.name, kTopicAuthorizationFailed);
      continue;
    }
    if (pending_names.size() < kMaxPendingCreationCount &&
        pending_names.insert(query.name).second) {
      create_topic(call, query.name, wait);
    } else {
      wait->has_unknown_outcome = true;
    }
  }
  if (--wait->pending_count == 0) finish_wait(*call, *wait);
}

}  // namespace vrlog::kafka
