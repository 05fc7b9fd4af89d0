#pragma once

#include "base/checksum.h"
#include "kafka/connection/call.h"
#include "kafka/connection/connection.h"
#include "kafka/coordinator/queries.h"

// Sends the queries of a Call to the primary of a coordinator partition. on_response receives the
// query's Response, or one that has only an error.
namespace vrlog::kafka {

// A second execution of these would have another effect or another response.
using UnrepeatableQueries =
    boost::mp11::mp_list<CommitQuery, DeleteQuery, DeleteOffsetsQuery, protocol::LeaveGroupRequest>;

inline GroupId get_coordinator_partition(std::string_view group_id, std::uint32_t partition_count) {
  return {kConsumerGroupTopic,
          static_cast<std::uint32_t>(compute_checksum(to_bytes(group_id)).value % partition_count)};
}

// Returns the coordinator partition of group_id, if the user has right on it.
tl::expected<GroupId, protocol::KafkaError> locate_group(const Call& call, Right right,
                                                         std::string_view group_id);
// Returns the coordinator partitions that this node lists, and sets error if the listing may be
// wrong. Clients ask every broker and concatenate the answers.
std::vector<GroupId> select_listed_partitions(ServerContext& context, protocol::KafkaError& error);

// With arrival, the query fails if an interruption of this node may have delayed it.
template <typename Query>
void send_query(vsr::RequestRouter& router, FormatVersion version, GroupId partition,
                FencingToken token, Query query, auto on_response,
                std::optional<vsr::Arrival> arrival = {}) {
  using Response = typename Query::Response;
  // A revert can have lowered the version since the Call started.
  const auto make_failure = [](protocol::KafkaError error) {
    Response response;
    response.error = error;
    return response;
  };
  if (!format::type_exists_in<Query>(version))
    return on_response(make_failure(protocol::kUnsupportedVersion));
  vsr::Request request{
      .version = version,
      .is_ordered = boost::mp11::mp_contains<UnrepeatableQueries, Query>::value,
      .body = format::encode_value(CoordinatorRequest{token, std::move(query)}, version)};
  auto on_reply = [version, make_failure,
                   on_response = std::move(on_response)](const vsr::Reply& reply) mutable {
    Result<Response> response = format::decode_value<Response>(reply.body, version);
    on_response(reply.outcome == vsr::Outcome::kCompleted && response
                    ? *std::move(response)
                    : make_failure(protocol::kNotCoordinator));
  };
  if (!arrival) return router.submit_request(partition, std::move(request), std::move(on_reply));
  router.submit_unsequenced_request(partition, std::move(request), *arrival, std::move(on_reply));
}

template <typename Query>
void query_partition(const Call& call, GroupId partition, FencingToken token, Query query,
                     auto on_response, std::optional<vsr::Arrival> arrival = {}) {
  send_query(call.context.router, call.context.backend.get_format_version(), partition, token,
             std::move(query), std::move(on_response), arrival);
}

// A query that carries its connection's FencingToken. While the coordinator finds the token
// outdated, the query is repeated with a newer one, provided that the client is still connected.
template <typename Query>
class FencedQuery : public std::enable_shared_from_this<FencedQuery<Query>> {
 public:
  using Response = typename Query::Response;

  FencedQuery(CallPointer call, GroupId partition, Query query,
              Function<void(Response)> on_response)
      : call_(std::move(call)),
        partition_(partition),
        query_(std::move(query)),
        on_response_(std::move(on_response)) {}

  // Requires an active Call.
  void send_query() {
    const auto token = get_tokens().find(partition_.partition);
    if (token == get_tokens().end()) return request_version();
    std::optional<vsr::Arrival> arrival;
    if constexpr (std::same_as<Query, CommitQuery>) {
      Connection& connection = call_->get_connection();
      query_.origin = {connection.get_arrival_version(partition_.partition),
                       token->second.connection_version};
      // No version precedes the first requests on a connection, but the client has sent them after
      // it connected.
      if (!query_.member_id.empty() && query_.origin.version == CoordinatorVersion{}) {
        const Duration age = call_->context.loop.get_monotonic_time().time_since_epoch() -
                             (*connection.get_session().connect_time_ms * 1ms);
        query_.origin.version =
            subtract_age(token->second.connection_version, age + kSequenceInterval);
        arrival = {connection.get_accept_time(), start_time_};
      }
    }
    query_partition(*call_, partition_, token->second, query_,
                    std::bind_front(&FencedQuery::handle_response, this->shared_from_this()),
                    arrival);
  }

 private:
  // Each further attempt follows another client's change of the same offset or member.
  static constexpr int kMaxAttemptCount = 1000;

  auto& get_tokens() { return call_->get_connection().get_session().fencing_tokens; }

  bool store_version(CoordinatorVersion version) {
    if (!call_->is_client_connected()) return false;
    get_tokens().insert({partition_.partition, {version}}).first->second.latest_version = version;
    return true;
  }

  void request_version() {
    query_partition(*call_, partition_, {}, VersionQuery{},
                    std::bind_front(&FencedQuery::handle_version, this->shared_from_this()));
  }

  void handle_version(VersionResponse response) {
    if (response.error == protocol::kNoError && store_version(response.version))
      return send_query();
    on_response_({.error = protocol::kNotCoordinator});
  }

  void handle_response(Response response) {
    if (!call_->is_active()) return;
    if (response.error == kOutdatedToken && ++attempt_count_ < kMaxAttemptCount) {
      return request_version();
    }
    if constexpr (std::same_as<Query, CommitQuery>) {
      if (response.error == protocol::kNoError) store_version(response.version);
      if (response.error == kSupersededConnection) {
        call_->get_connection().close_after_responses(
            "the member has committed offsets on a newer connection");
        response.error = protocol::kNotCoordinator;
      }
      if (response.error == kUnprovenOrder) response.error = protocol::kCoordinatorLoadInProgress;
    }
    call_->get_connection().advance_arrival_version(partition_.partition);
    on_response_(std::move(response));
  }

  CallPointer call_;
  GroupId partition_;
  Query query_;
  Function<void(Response)> on_response_;
  MonotonicTime start_time_ = call_->context.get_coarse_time();
  int attempt_count_ = 0;
};

}  // namespace vrlog::kafka
