#pragma once

#include "format/features.h"
#include "kafka/connection/java_rebootstrap.h"
#include "kafka/connection/session.h"
#include "kafka/connection/transaction_traits.h"
#include "kafka/protocol/frame.h"

namespace vrlog::kafka {

// It can carry REBOOTSTRAP_REQUIRED (KIP-1102).
inline constexpr protocol::ApiVersion kRebootstrapMetadataVersion = 13;

inline constexpr protocol::ApiVersion kKafkajsMetadataVersion = 6;

// Below format 5, a rollback could pass the connection to a release that lacks that version.
inline bool is_rebootstrap_enabled(const Backend& backend) {
  return has_feature(backend.get_format_floor(), Feature::kKafka4Requests);
}

// How a Metadata response treats the avoided nodes. All but kUnchanged replace them as leaders.
enum class MetadataHint : std::uint8_t {
  kUnchanged,
  kReplaceLeaders,
  kOmitBrokers,
  // They get another node's address, on which librdkafka closes its connections to them.
  kChangeAddresses,
  // Java repeats the request on another connection.
  kRepeatElsewhere,
  // The steps that make a Java producer close its connections to them. It connects to this node as
  // to its first bootstrap server; lists only this node; lists them too, unless a Produce response
  // has done that; and bootstraps again.
  kOpenBootstrapConnection,
  kListLocalNode,
  kListAvoidedNodes,
  kRebootstrap,
};

// Decides how one connection's client is moved off the nodes of the MigrationPolicy. A client
// requests Metadata only after an error, so one request is refused if that is harmless to it.
class ClientHints {
 public:
  ClientHints(ServerContext& context, Session& session, MonotonicTime accept_time)
      : context_(&context), session_(&session), accept_time_(accept_time) {}

  // Follows the connection's move to another event loop.
  void set_owners(ServerContext& context, Session& session) {
    session_ = &session;
    context_ = &context;
  }

  void record_request(std::int32_t correlation_id) {
    has_correlation_gap_ |= last_correlation_id_ && correlation_id > *last_correlation_id_ + 1;
    last_correlation_id_ = correlation_id;
  }
  // Follows record_request for a request other than Produce.
  void record_call(const protocol::RequestFrame& frame);
  // Both are empty below ApiVersions 3.
  void record_software(std::string_view name, std::string_view version);
  // KafkaJS and kafka-python send ApiVersions only on their first connection, and without a name.
  bool has_software_name() const {
    return session_->software != Software::kUnknown && session_->software != Software::kUnnamed;
  }
  bool is_librdkafka() const { return library_ == Library::kLibrdkafka; }
  TransactionTraits get_transaction_traits() const { return traits_.value_or(TransactionTraits{}); }
  // Returns true once if a takeover has dropped the name and the release of the client's library.
  bool take_lost_traits() {
    if (traits_ || session_->software != Software::kOther) return false;
    traits_.emplace();
    return true;
  }
  // After NOT_LEADER_OR_FOLLOWER, librdkafka sends a batch again even with retries=0, behind those
  // that it has meanwhile sent to another node. A wrapper can give it any software name.
  bool counts_every_retry() const {
    return session_->software != Software::kOther || library_ == Library::kIndependent;
  }
  bool is_unsequenced_producer() const { return role_ == Role::kOtherProducer; }
  // Whether the connection has not shown that its client is a consumer or an idempotent producer.
  // A change of the named leader can then cost the client a refused batch.
  bool may_be_unsequenced_producer() const {
    return is_unsequenced_producer() ||
           (role_ == Role::kUnknown && use_ != Use::kProducerId && use_ != Use::kOther);
  }
  // Whether to close the connection in a takeover, because a revert has withdrawn a request version
  // that its client may use later.
  bool should_renegotiate() const;

  // Each returns whether to answer with a retriable error, and not to execute the request.
  bool should_refuse_batch(GroupId group, bool is_idempotent) {
    role_ = std::max(role_, is_idempotent ? Role::kIdempotentProducer : Role::kOtherProducer);
    // After one refusal, KafkaJS reuses the sequences of all batches of the request.
    return context_->migration.is_active() && role_ == Role::kIdempotentProducer &&
           has_software_name() && take_hint(group);
  }
  bool should_refuse_fetch(GroupId group);
  bool should_refuse_heartbeat(GroupId group);
  // Whether one of them has just returned true.
  bool is_refresh_expected() const;
  // For a batch that gets NOT_LEADER_OR_FOLLOWER. See ServerContext::add_leader_hint.
  std::optional<protocol::LeaderHint> add_leader_hint(GroupId group,
                                                      std::vector<protocol::Broker>& endpoints);

  // A KafkaJS producer repeats a send() only to the nodes that have not answered it, and so drops
  // the records that now belong to the others. It must not get several leaders.
  bool needs_single_leader(protocol::ApiVersion metadata_version) const {
    return may_be_kafkajs(metadata_version) && use_ != Use::kOther;
  }
  // Call it once for each Metadata request that needs_single_leader.
  NodeId choose_single_leader(std::string_view client_id);
  MetadataHint choose_metadata_hint(protocol::ApiVersion version,
                                    absl::FunctionRef<BootstrapClient()> identify_client);

  // Returns null unless a rebootstrap is in progress.
  JavaRebootstrap* find_rebootstrap() {
    if (rebootstrap_) [[unlikely]]
      expire_rebootstrap();
    return rebootstrap_.get();
  }

  // When to close a bootstrap connection, which Java would reuse even if this node were silent.
  std::optional<MonotonicTime> get_close_time() const;

 private:
  // A connection that has several roles counts as the last of them.
  enum class Role : std::uint8_t { kUnknown, kConsumer, kIdempotentProducer, kOtherProducer };
  // The requests other than Produce, by the same rule.
  enum class Use : std::uint8_t { kNegotiation, kMetadata, kProducerId, kRebootstrap, kOther };
  // Refines ClientSoftware::kOther, until a takeover.
  enum class Library : std::uint8_t { kUnknown, kLibrdkafka, kIndependent };
  using Software = ClientSoftware;

  bool may_be_kafkajs(protocol::ApiVersion metadata_version) const {
    return metadata_version == kKafkajsMetadataVersion && !has_software_name();
  }
  bool is_java() const;
  bool can_leave_avoided_nodes() const;
  bool can_refuse_consumer() const;
  bool take_hint(GroupId group);
  void record_hint(Duration shedding_interval);
  bool take_shedding_hint(GroupId group);
  void expire_rebootstrap();
  MetadataHint choose_java_hint(absl::FunctionRef<BootstrapClient()> identify_client);

  ServerContext* context_;
  Session* session_;
  MonotonicTime accept_time_;
  FormatVersion negotiation_floor_ = context_->backend.get_format_floor();
  // Of the latest refusal for an avoided node, and the latest response that asked Java to repeat.
  MonotonicTime refusal_time_ = MonotonicTime::min();
  MonotonicTime repetition_time_ = MonotonicTime::min();
  // Of the latest refusal for any reason.
  MonotonicTime hint_time_ = MonotonicTime::min();
  MonotonicTime next_shedding_time_ = MonotonicTime::min();
  // Both follow record_call until use_ is kOther.
  MonotonicTime call_time_;
  std::int32_t min_correlation_id_ = INT32_MAX;
  std::unique_ptr<JavaRebootstrap> rebootstrap_;
  std::optional<std::int64_t> last_correlation_id_;
  Role role_ = Role::kUnknown;
  Use use_ = Use::kNegotiation;
  Library library_ = Library::kUnknown;
  std::optional<TransactionTraits> traits_;
  bool has_correlation_gap_ = false;
  // The last choose_single_leader has returned the result of choose_other_broker.
  bool has_named_other_broker_ = false;
};

}  // namespace vrlog::kafka
