#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/checksum.h"
#include "base/lifetime.h"
#include "base/log_limiter.h"
#include "base/topic_name.h"
#include "io/deferred_call.h"
#include "kafka/connection/body_cache.h"
#include "kafka/connection/bulk_scheduler.h"
#include "kafka/connection/decoy_verifiers.h"
#include "kafka/connection/frame_allocator.h"
#include "kafka/connection/metadata_barrier.h"
#include "kafka/connection/migration_policy.h"
#include "kafka/connection/shared_tails.h"
#include "kafka/protocol/produce.h"
#include "kafka/security/password_checker.h"
#include "kafka/security/restricted_resources.h"
#include "kafka/server.h"
#include "partition/requests.h"

namespace vrlog::kafka {

// A user topic that a client may use, or the reason why not.
struct TopicAccess {
  const TopicInfo* topic = nullptr;
  protocol::KafkaError error;
  // Unless it is null, its metadata may be too old to show that something does not exist.
  const Backend* backend = nullptr;
  // The metadata is known to be too old for that.
  bool is_stale = false;
  // A retriable error that the request's clients expect.
  protocol::KafkaError stale_error = protocol::kNotLeaderOrFollower;

  // Returns unknown_error, or stale_error if the topic or partition may exist after all.
  protocol::KafkaError deny_existence(protocol::KafkaError unknown_error) const {
    return is_stale ||
                   (backend != nullptr && backend->get_metadata_state() != MetadataState::kCurrent)
               ? stale_error
               : unknown_error;
  }

  protocol::KafkaError check_partition(std::int32_t index) const {
    if (topic == nullptr) return error;
    return static_cast<std::uint32_t>(index) < topic->partition_count
               ? protocol::kNoError
               : deny_existence(protocol::kUnknownTopicOrPartition);
  }

  // Returns error, or one that clients do not retry if no topic can have name.
  protocol::KafkaError check_name(std::string_view name) const {
    return error == protocol::kUnknownTopicOrPartition && !is_valid_topic_name(name)
               ? protocol::kInvalidTopic
               : error;
  }

  GroupId get_group(std::int32_t index) const {
    return {topic != nullptr ? topic->id : TopicId{}, static_cast<std::uint32_t>(index)};
  }
};

// What the connections and request handlers of one Server share.
class ServerContext {
 public:
  ServerContext(const ServerOptions& server_options, io::EventLoop& event_loop,
                vsr::RequestRouter& request_router, Backend& node_backend)
      : options(server_options), loop(event_loop), router(request_router), backend(node_backend) {}

  // If false, every client has every right.
  bool has_access_control() const {
    return options.requires_authentication || backend.can_have_anonymous_grants();
  }

  bool has_right(const std::string& user_name, Right right, ResourceKind kind,
                 std::string_view resource_name) {
    if (!has_access_control()) return true;
    const CachedUser& user = get_user(user_name);
    const bool needs_own_grant =
        user.restricted_resources && user.restricted_resources->contains(kind, resource_name);
    return is_granted(needs_own_grant ? user.own_grants : user.grants, right, kind, resource_name);
  }

  // As in Kafka, a grant of kDescribe on the cluster lists a group too. A denial overrides it.
  bool can_list_group(const std::string& user_name, std::string_view group_id);

  // Whether a grant allows it to write to some topic. Denials do not count.
  bool has_write_grant(const std::string& user_name);

  // False once the user is deleted or has another password.
  bool has_verifier(const std::string& user_name, Checksum checksum) {
    return std::ranges::count(get_user(user_name).verifier_checksums, checksum) != 0;
  }

  // A user without the right does not learn whether the topic exists.
  TopicAccess access_topic(const std::string& user_name, Right right, std::string_view topic_name) {
    return access_topic(user_name, right, topic_name, {.backend = &backend});
  }
  // These fill in the topic and the error of access.
  TopicAccess access_topic(const std::string& user_name, Right right, std::string_view topic_name,
                           TopicAccess access);
  TopicAccess access_topic(const std::string& user_name, Right right, protocol::Uuid uuid,
                           TopicAccess access);
  // Like check_partition, and also fails if the client is to use another node.
  protocol::KafkaError check_serving(const TopicAccess& access, std::int32_t index);
  // If the client is to use another node for group, returns it and adds it to endpoints (KIP-951).
  // With may_name_local_node, it returns the leader that Metadata names.
  std::optional<protocol::LeaderHint> add_leader_hint(GroupId group,
                                                      std::vector<protocol::Broker>& endpoints,
                                                      bool may_name_local_node = false);

  protocol::Uuid make_topic_uuid(TopicId id) const;
  const TopicInfo* find_topic(protocol::Uuid uuid) const;

  // Returns a time of this event-loop iteration. Appends share it to save clock reads.
  MonotonicTime get_coarse_time() { return coarse_time_ ? *coarse_time_ : refresh_coarse_time(); }

  // Counts the batches that were decompressed on the event loop in this iteration.
  std::uint32_t& get_inline_batch_count() {
    if (!coarse_time_) refresh_coarse_time();
    return inline_batch_count_;
  }

  // Returns the isolation for a read with Kafka's isolation_level.
  partition::Isolation choose_isolation(std::int8_t isolation_level) const {
    using enum partition::Isolation;
    if (backend.get_format_floor() < partition::kTransactionVersion) return kUnknown;
    return isolation_level == 0 ? kUncommitted : kCommitted;
  }

  bool is_output_budget_low() const { return statistics.output_size > options.output_budget / 2; }

  // Limits the log lines about refused clients and requests to 10 a second.
  bool admit_refusal_line();
  void log_refusal(const io::Address& client, std::string_view reason);

  const ServerOptions options;
  io::EventLoop& loop;
  vsr::RequestRouter& router;
  Backend& backend;
  ServerStatistics statistics;
  TrafficMeter traffic;
  MetadataBarrier metadata_barrier{backend};
  BodyCache body_cache{loop, backend};
  MigrationPolicy migration{options.node_id};
  PasswordChecker password_checker{loop};
  DecoyVerifiers decoy_verifiers{loop, backend};
  FrameAllocator frame_allocator;
  SharedTails shared_tails{loop, router};
  BulkScheduler bulk_scheduler{loop, *options.bulk_queue};
  // The declared sizes of the incomplete requests that may be read beyond options.input_budget.
  std::uint64_t reserved_input_size = 0;
  // The latest time at which a Fetch had waited too long for options.output_budget.
  MonotonicTime output_wait_time = MonotonicTime::min();
  // The names of the topics that Metadata requests are creating.
  std::set<std::string> pending_topic_creations;
  // The calls of find_original_batch that are in progress.
  std::uint32_t duplicate_search_count = 0;
  // Decompresses the batches that those calls compare. Null until the first one.
  std::unique_ptr<io::DiskQueue> duplicate_search_queue;
  // Every Produce request reuses these, so that it allocates no strings or vectors.
  protocol::ProduceRequest produce_request;
  protocol::ProduceResponse produce_response;

 private:
  struct CachedUser {
    std::vector<Grant> grants;
    std::array<Checksum, 2> verifier_checksums;
    // Only for a client without SASL. Its own_grants lack those that it has by default.
    std::unique_ptr<RestrictedResources> restricted_resources;
    std::vector<Grant> own_grants;
  };

  // Returns null unless kAnonymousRestrictionSetting is on.
  std::unique_ptr<RestrictedResources> collect_restricted_resources() const;

  const CachedUser& get_user(const std::string& user_name);
  MonotonicTime refresh_coarse_time();

  std::uint64_t cache_generation_ = 0;
  absl::flat_hash_map<std::string, CachedUser> cached_users_;
  LogLimiter refusal_limiter_;
  std::optional<MonotonicTime> coarse_time_;
  std::uint32_t inline_batch_count_ = 0;
  io::DeferredCall time_reset_call_{loop, [this] { coarse_time_.reset(); }};
};

protocol::Broker to_protocol_broker(const BrokerInfo& broker);

}  // namespace vrlog::kafka
