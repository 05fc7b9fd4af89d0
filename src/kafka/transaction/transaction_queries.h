#pragma once

#include "kafka/protocol/transaction_admin.h"
#include "kafka/transaction/transaction_record.h"

// The queries about a transactional ID. Each is safe to repeat and to reorder.
namespace vrlog::kafka {

// The sender must repeat the InitQuery with a new_producer_id. This error never reaches a client.
inline constexpr protocol::KafkaError kNeedsProducerId = protocol::kUnknownProducerId;

struct TransactionResponse {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;

  protocol::KafkaError error;
  // Unless it is 0, the Sender::proven_version for a retry of the request.
  std::uint64_t fence_version = 0;
  // For an InitQuery. With a fence_version, producer_id is the age of the open transaction in
  // microseconds, or -1 from release 1.6.0.
  ProducerIdentity producer;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("fence_version", self.fence_version);
    field("producer", self.producer);
  }
};

struct ProducerQuery {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;
  using Response = TransactionResponse;

  std::string transactional_id;
  ProducerIdentity producer;
  partition::Sender sender;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
    field("producer", self.producer);
    field("sender", self.sender);
  }
};

struct InitQuery : ProducerQuery {
  std::int32_t timeout_ms = 0;
  std::optional<std::int64_t> new_producer_id;

  static void visit_fields(auto& self, auto& field) {
    ProducerQuery::visit_fields(self, field);
    field("timeout_ms", self.timeout_ms);
    field("new_producer_id", self.new_producer_id);
  }
};

struct AddParticipantsQuery : ProducerQuery {
  // Empty if the client's node has refused them.
  std::set<GroupId> participants;

  static void visit_fields(auto& self, auto& field) {
    ProducerQuery::visit_fields(self, field);
    field("participants", self.participants);
  }
};

struct EndQuery : ProducerQuery {
  bool is_commit = false;

  static void visit_fields(auto& self, auto& field) {
    ProducerQuery::visit_fields(self, field);
    field("is_commit", self.is_commit);
  }
};

// Aborts an operator's choice of transaction, if it is open. After a success, that transaction is
// decided. A participant that is sealed, or whose topic is deleted, can still lack the decision.
struct AbortQuery : ProducerQuery {
  std::uint64_t number = 0;

  static void visit_fields(auto& self, auto& field) {
    ProducerQuery::visit_fields(self, field);
    field("number", self.number);
  }
};

// From a transaction's coordinator to that of a consumer group.
struct UpdateQuery : partition::TransactionUpdate {
  using Response = TransactionResponse;
};

struct TransactionDescription {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;

  protocol::KafkaError error;
  TransactionRecord record;

  static void visit_fields(auto& self, auto& field) {
    field("error", self.error);
    field("record", self.record);
  }
};

struct DescribeTransactionQuery {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;
  using Response = TransactionDescription;

  std::string transactional_id;

  static void visit_fields(auto& self, auto& field) {
    field("transactional_id", self.transactional_id);
  }
};

struct TransactionList : protocol::ListTransactionsResponse {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;

  // The start_id of the next page, if there is one.
  std::optional<std::string> next_id;

  static void visit_fields(auto& self, auto& field) {
    ListTransactionsResponse::visit_fields(self, field);
    field("next_id", self.next_id, Feature::kListingPages);
  }
};

struct ListTransactionsQuery : protocol::ListTransactionsRequest {
  static constexpr FormatVersion kFirstVersion = partition::kTransactionVersion;
  using Response = TransactionList;

  // Asks for one page of the IDs from this one on, in place of all IDs.
  std::optional<std::string> start_id;

  static void visit_fields(auto& self, auto& field) {
    ListTransactionsRequest::visit_fields(self, field);
    field("start_id", self.start_id, Feature::kListingPages);
  }
};

}  // namespace vrlog::kafka
