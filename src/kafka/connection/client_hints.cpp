#include "kafka/connection/client_hints.h"

#include "base/probe.h"
#include "kafka/connection/advertised_versions.h"
#include "kafka/protocol/metadata.h"
#include "kafka/protocol/sasl.h"
#include "kafka/protocol/transactions.h"

namespace vrlog::kafka {
namespace {

// The client can ask any node for Metadata, so the others must have noticed the failure too.
constexpr Duration kAvoidanceDelay = 200ms;
// librdkafka's default socket.timeout.ms, after which it has left a silent node by itself.
constexpr Duration kAvoidancePeriod = 60s;
// Above the clients' retry back-off, so that the retry of a refused request is not refused.
constexpr Duration kMinSheddingInterval = 500ms;
constexpr Duration kLeaderCheckInterval = 50ms;
// How long after a hint a Metadata request counts as its effect.
constexpr Duration kHintLifetime = 5s;
constexpr Duration kBootstrapIdleTimeout = 1s;
// Above the time between two steps of a rebootstrap.
constexpr Duration kObsoleteBootstrapIdleTimeout = 300ms;
// For a connection that has only negotiated, and on which a batch may be about to follow.
constexpr Duration kUnusedConnectionTimeout = 5s;
// A Java producer connects to two bootstrap servers. It sends at least ApiVersions and Metadata
// before it knows any broker, but the slower of the two connections can get a later ID.
constexpr std::int32_t kMaxBootstrapCorrelationId = 1;
constexpr std::int32_t kMaxStartupCorrelationId = 15;
constexpr std::array kNegotiationApiKeys{protocol::ApiVersionsRequest::kApi.key,
                                         protocol::SaslHandshakeRequest::kApi.key,
                                         protocol::SaslAuthenticateRequest::kApi.key};
// What a transactional producer sends besides Metadata, InitProducerId and Produce.
constexpr std::array kTransactionApiKeys{
    protocol::FindCoordinatorRequest::kApi.key, protocol::AddPartitionsToTxnRequest::kApi.key,
    protocol::AddOffsetsToTxnRequest::kApi.key, protocol::TxnOffsetCommitRequest::kApi.key,
    protocol::EndTxnRequest::kApi.key};
// The software names of clients that do not wrap librdkafka.
constexpr std::array<std::string_view, 3> kIndependentLibraries{"kafka-python", "sarama", "kgo"};

}  // namespace

void ClientHints::record_call(const protocol::RequestFrame& frame) {
  if (use_ == Use::kOther) return;
  call_time_ = context_->get_coarse_time();
  min_correlation_id_ = std::min(min_correlation_id_, frame.correlation_id);
  if (frame.api_key == protocol::MetadataRequest::kApi.key) {
    use_ = std::max(use_, Use::kMetadata);
  } else if (frame.api_key == protocol::InitProducerIdRequest::kApi.key ||
             (!has_software_name() && std::ranges::count(kTransactionApiKeys, frame.api_key) > 0)) {
    // A client without a software name may be a KafkaJS producer, which still needs_single_leader.
    use_ = std::max(use_, Use::kProducerId);
  } else if (std::ranges::count(kNegotiationApiKeys, frame.api_key) == 0) {
    use_ = Use::kOther;
  }
}

std::optional<MonotonicTime> ClientHints::get_close_time() const {
  if (role_ != Role::kUnknown || session_->software != Software::kJava || use_ == Use::kOther)
    return {};
  // While it is open, kOpenBootstrapConnection from other nodes costs only a Metadata request.
  // After a further failure it would prevent the next rebootstrap.
  if (use_ == Use::kRebootstrap) {
    const bool is_obsolete = accept_time_ < context_->migration.get_avoidance_time();
    return call_time_ + (is_obsolete ? kObsoleteBootstrapIdleTimeout : kHintLifetime);
  }
  // An idempotent producer retries a batch that crosses the close.
  if (use_ == Use::kProducerId || min_correlation_id_ <= kMaxBootstrapCorrelationId) {
    return call_time_ + kBootstrapIdleTimeout;
  }
  if (use_ == Use::kMetadata || min_correlation_id_ > kMaxStartupCorrelationId) return {};
  return call_time_ + kUnusedConnectionTimeout;
}

void ClientHints::record_software(std::string_view name, std::string_view version) {
  negotiation_floor_ = context_->backend.get_format_floor();
  session_->software = name.empty() ? Software::kUnnamed : Software::kOther;
  traits_ = parse_transaction_traits(name, version);
  library_ = std::ranges::count(kIndependentLibraries, name) > 0 ? Library::kIndependent
                                                                 : Library::kUnknown;
  if (name.find("rdkafka") != std::string_view::npos || name.starts_with("confluent-kafka-"))
    library_ = Library::kLibrdkafka;
  if (name != "apache-kafka-java") return;
  const bool is_legacy = version.starts_with("2.") || version.starts_with("3.") ||
                         !is_rebootstrap_enabled(context_->backend);
  session_->software = is_legacy ? Software::kLegacyJava : Software::kJava;
}

// A producer repeats a refused Metadata request, whereas a close could fail or duplicate a batch.
// Clients that send no software name predate those versions.
bool ClientHints::should_renegotiate() const {
  return role_ != Role::kOtherProducer && role_ != Role::kIdempotentProducer &&
         has_software_name() &&
         has_withdrawn_version(negotiation_floor_, context_->backend.get_format_floor());
}

// Other clients count correlation IDs on each connection by itself.
bool ClientHints::is_java() const {
  return session_->software == Software::kJava || session_->software == Software::kLegacyJava ||
         (session_->software == Software::kUnknown && has_correlation_gap_);
}

// Nothing but a rebootstrap makes a Java producer give up its unanswered requests.
bool ClientHints::can_leave_avoided_nodes() const {
  return role_ == Role::kConsumer || !is_java() ||
         (session_->software != Software::kLegacyJava && is_rebootstrap_enabled(context_->backend));
}

// kafkajs, which sends no software name, rejoins its group after any error. A connection without
// ApiVersions can also be kafka-python's, which leaves a silent node only after a refusal.
bool ClientHints::can_refuse_consumer() const {
  return context_->migration.is_active() && session_->software != Software::kUnnamed &&
         role_ != Role::kOtherProducer;
}

bool ClientHints::should_refuse_fetch(GroupId group) {
  role_ = std::max(role_, Role::kConsumer);
  return can_refuse_consumer() && take_hint(group);
}

bool ClientHints::should_refuse_heartbeat(GroupId group) {
  return can_refuse_consumer() && take_shedding_hint(group);
}

bool ClientHints::is_refresh_expected() const {
  return context_->get_coarse_time() < hint_time_ + kMinSheddingInterval;
}

std::optional<protocol::LeaderHint> ClientHints::add_leader_hint(
    GroupId group, std::vector<protocol::Broker>& endpoints) {
  if (rebootstrap_ && rebootstrap_->should_list_nodes()) {
    endpoints = list_rebootstrap_brokers(*context_);
    // Java ignores endpoints unless the hint has a newer epoch, and kListLocalNode gave it none.
    return protocol::LeaderHint{endpoints.front().node_id, 0};
  }
  // With a leader hint, librdkafka would move one partition and request no Metadata, and Java would
  // list another broker.
  if (rebootstrap_ || is_refresh_expected()) return std::nullopt;
  return context_->add_leader_hint(group, endpoints);
}

void ClientHints::expire_rebootstrap() {
  if (context_->migration.get_avoidance_time().value_or(MonotonicTime::max()) > repetition_time_ ||
      context_->get_coarse_time() >= repetition_time_ + kHintLifetime) {
    // Connection::check_timeouts releases a held request first.
    if (!rebootstrap_->is_holding_request()) rebootstrap_.reset();
  }
}

void ClientHints::record_hint(Duration shedding_interval) {
  ++context_->statistics.hint_count;
  hint_time_ = context_->get_coarse_time();
  next_shedding_time_ = hint_time_ + shedding_interval;
}

bool ClientHints::take_hint(GroupId group) {
  if (rebootstrap_) return rebootstrap_->should_refuse_batch();
  const std::optional<MonotonicTime> avoidance_time = context_->migration.get_avoidance_time();
  const MonotonicTime now = context_->get_coarse_time();
  if (!avoidance_time || std::max(accept_time_, refusal_time_) > *avoidance_time ||
      now < *avoidance_time + kAvoidanceDelay || now > *avoidance_time + kAvoidancePeriod ||
      !can_leave_avoided_nodes()) {
    return take_shedding_hint(group);
  }
  hit_probe<"kafka.avoidance_hint">();
  refusal_time_ = now;
  record_hint(kMinSheddingInterval);
  return true;
}

bool ClientHints::take_shedding_hint(GroupId group) {
  const std::optional<MonotonicTime> shedding_time = context_->migration.get_shedding_time();
  const MonotonicTime now = context_->get_coarse_time();
  if (!shedding_time || !has_software_name() || now < next_shedding_time_) return false;
  const NodeId leader = context_->backend.describe_partition(group).leader;
  if (leader == NodeId{} || leader == context_->options.node_id) {
    next_shedding_time_ = now + kLeaderCheckInterval;
    return false;
  }
  hit_probe<"kafka.shedding_hint">();
  // A client that cannot leave is refused less and less often.
  const Duration elapsed = now - std::max(*shedding_time, accept_time_);
  record_hint(std::max(kMinSheddingInterval, elapsed / 2));
  return true;
}

// The client asks no other node than its leader, and asks again after each failure. An isolated
// node cannot tell which side serves the partitions, so every other answer names a further broker.
NodeId ClientHints::choose_single_leader(std::string_view client_id) {
  const std::vector<BrokerInfo> brokers = context_->backend.list_brokers();
  has_named_other_broker_ = !has_named_other_broker_ && context_->backend.is_isolated();
  return has_named_other_broker_ ? context_->migration.choose_other_broker(brokers)
                                 : context_->migration.choose_single_leader(brokers, client_id);
}

MetadataHint ClientHints::choose_metadata_hint(
    protocol::ApiVersion version, absl::FunctionRef<BootstrapClient()> identify_client) {
  const std::optional<MonotonicTime> avoidance_time = context_->migration.get_avoidance_time();
  // A closed connection or a new leader could fail, duplicate or reorder its requests.
  if (!avoidance_time || role_ == Role::kOtherProducer) return MetadataHint::kUnchanged;
  if (role_ == Role::kConsumer) return MetadataHint::kOmitBrokers;
  if (is_java() && version >= kRebootstrapMetadataVersion) return choose_java_hint(identify_client);
  if (is_java() || accept_time_ > *avoidance_time) return MetadataHint::kOmitBrokers;
  if (role_ == Role::kUnknown) return MetadataHint::kReplaceLeaders;
  // KafkaJS gives its seed broker the ID of any new entry with that address, and never restores it.
  // It then finds no partition for that broker, and each send() succeeds without its records.
  return may_be_kafkajs(version) ? MetadataHint::kOmitBrokers : MetadataHint::kChangeAddresses;
}

MetadataHint ClientHints::choose_java_hint(absl::FunctionRef<BootstrapClient()> identify_client) {
  const MonotonicTime avoidance_time = context_->migration.get_avoidance_time().value();
  const MonotonicTime now = context_->get_coarse_time();
  const BootstrapClient client = identify_client();
  if (rebootstrap_) {
    const bool is_connected = rebootstrap_->poll_bootstrap_connection();
    if (is_connected && rebootstrap_->claim_node_listing()) return MetadataHint::kListAvoidedNodes;
    rebootstrap_.reset();
    if (is_connected) return MetadataHint::kRebootstrap;
  } else if (auto expected = role_ == Role::kUnknown
                                 ? context_->migration.take_bootstrap_client(client)
                                 : std::nullopt) {
    use_ = std::max(use_, Use::kRebootstrap);
    expected->is_connected = true;
    context_->backend.announce_bootstrap_client(*expected);
    return MetadataHint::kListLocalNode;
  }
  if (accept_time_ > avoidance_time || repetition_time_ >= avoidance_time ||
      now > std::max(avoidance_time, refusal_time_) + kHintLifetime) {
    return MetadataHint::kOmitBrokers;
  }
  repetition_time_ = now;
  // Only a connection that has carried batches shows whether the producer is idempotent.
  if (role_ == Role::kUnknown) return MetadataHint::kRepeatElsewhere;
  refusal_time_ = now;
  rebootstrap_ = std::make_unique<JavaRebootstrap>(*context_, client);
  context_->backend.announce_bootstrap_client(client);
  return MetadataHint::kOpenBootstrapConnection;
}

}  // namespace vrlog::kafka
