#pragma once

#include "format/features.h"
#include "kafka/coordinator/state.h"
#include "kafka/transaction/transaction_queries.h"

// The requests to a coordinator partition. The body of a vsr::Request is a CoordinatorRequest, and
// the body of its reply is the query's Response, which has a field `error`.
namespace vrlog::kafka {

// The query was not executed, because it would undo a change that is newer than its FencingToken.
inline constexpr protocol::KafkaError kOutdatedToken = protocol::kCoordinatorLoadInProgress;
// The commit was not executed, because its member has committed on a newer connection. This error
// never reaches a client.
inline constexpr protocol::KafkaError kSupersededConnection = protocol::kFencedLeaderEpoch;
// The commit was not executed, because its member may have sent it before a commit that arrived on
// another connection. The client gets kCoordinatorLoadInProgress, and retries on its connection.
inline constexpr protocol::KafkaError kUnprovenOrder = protocol::kUnknownLeaderEpoch;
// The commit was not executed, because it has the ID of a deleted topic. A release before 1.5
// passes this error to the client, which retries.
inline constexpr protocol::KafkaError kDeletedTopicId = protocol::kRequestTimedOut;

struct JoinQuery : protocol::JoinGroupRequest {
  std::string client_id;
  std::string client_host;
  // The ID for a member that has none. A repeated query has the same one.
  std::string new_member_id;
  // From JoinGroup version 4, a dynamic member learns its ID before it joins.
  bool requires_member_id = false;

  static void visit_fields(auto& self, auto& field) {
    protocol::JoinGroupRequest::visit_fields(self, field);
    field("client_id", self.client_id);
    field("client_host", self.client_host);
    field("new_member_id", self.new_member_id);
    field("requires_member_id", self.requires_member_id);
  }
};

struct VersionResponse {
  protocol::KafkaError error;
  CoordinatorVersion version;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("version", self.version);
  }
};

// Asks for a new version.
struct VersionQuery {
  using Response = VersionResponse;

  static void visit_fields(auto& /*self*/, auto& /*field*/) {}
};

// In a query, origin.connection_version is that of the token, and origin.version is a version that
// precedes the request's arrival. A release before 1.5 leaves origin empty.
struct CommitQuery : OffsetsCommitted {
  using Response = VersionResponse;

  // Negative for a client that is not a member.
  std::int32_t generation = -1;
  std::string member_id;
  std::optional<std::string> instance_id;

  static void visit_fields(auto& self, auto& field) {
    OffsetsCommitted::visit_fields(self, field);
    field("generation", self.generation);
    field("member_id", self.member_id);
    field("instance_id", self.instance_id);
  }
};

struct TransactionalCommitQuery : ProducerQuery {
  CommitQuery commit;

  static void visit_fields(auto& self, auto& field) {
    ProducerQuery::visit_fields(self, field);
    field("commit", self.commit);
  }
};

// The key of an additional offset in an OffsetsResponse that has offsets of the deleted topic. It
// names no user topic, so the receiver, of any release, first brings its metadata up to date.
constexpr GroupId make_deletion_marker(TopicId topic) { return {kConsumerGroupTopic, topic.value}; }

struct OffsetsResponse {
  protocol::KafkaError error;
  OffsetMap offsets;
  // A transaction that has not ended here can replace their offsets.
  std::set<GroupId> unstable_partitions;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("offsets", self.offsets);
    field("unstable_partitions", self.unstable_partitions, Feature::kTransactions);
  }
};

struct DeleteOffsetsResponse {
  static constexpr FormatVersion kFirstVersion = OffsetsDeleted::kFirstVersion;

  protocol::KafkaError error;
  // Sorted. Their offsets were kept.
  std::vector<std::string> subscribed_topics;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("subscribed_topics", self.subscribed_topics);
  }
};

struct DeleteOffsetsQuery {
  static constexpr FormatVersion kFirstVersion = OffsetsDeleted::kFirstVersion;
  using Response = DeleteOffsetsResponse;

  std::string group_id;
  // By topic name.
  std::map<std::string, std::vector<GroupId>> partitions;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("partitions", self.partitions);
  }
};

template <typename ResponseType>
struct NamedGroupQuery {
  using Response = ResponseType;

  std::string group_id;

  static void visit_fields(auto& self, auto& field) { field("group_id", self.group_id); }
};

struct OffsetsQuery {
  using Response = OffsetsResponse;

  std::string group_id;
  // Empty for all partitions. They apply to every topic, because the sender's IDs can be outdated.
  std::set<std::uint32_t> partition_indexes;

  static void visit_fields(auto& self, auto& field) {
    field("group_id", self.group_id);
    field("partition_indexes", self.partition_indexes, Feature::kOffsetQueryIndexes);
  }
};

using DescribeQuery = NamedGroupQuery<protocol::DescribedGroup>;
using DeleteQuery = NamedGroupQuery<protocol::DeletedGroup>;

using CoordinatorQuery =
    std::variant<JoinQuery, protocol::SyncGroupRequest, protocol::HeartbeatRequest,
                 protocol::LeaveGroupRequest, CommitQuery, OffsetsQuery, DescribeQuery, DeleteQuery,
                 protocol::ListGroupsRequest, VersionQuery, DeleteOffsetsQuery, InitQuery,
                 AddParticipantsQuery, EndQuery, AbortQuery, DescribeTransactionQuery,
                 ListTransactionsQuery, UpdateQuery, TransactionalCommitQuery>;

struct CoordinatorRequest {
  // Empty for a query that only reads.
  FencingToken token;
  CoordinatorQuery query;

  static void visit_fields(auto& self, auto& field) {
    field("token", self.token);
    field("query", self.query);
  }
};

}  // namespace vrlog::kafka
