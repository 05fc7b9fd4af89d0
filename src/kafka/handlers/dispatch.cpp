#include "kafka/handlers/dispatch.h"

#include "kafka/connection/connection.h"
#include "kafka/handlers/current_metadata.h"
#include "kafka/handlers/handlers.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// The limit for requests that carry no records.
constexpr std::size_t kMaxCallSize = std::size_t{4} << 20U;
// Long enough for a failover of the control group.
constexpr Duration kAdminSyncTimeout = 4s;

using UnauthenticatedRequests =
    boost::mp11::mp_list<ApiVersionsRequest, SaslHandshakeRequest, SaslAuthenticateRequest>;

// Their handlers decide from the node's copy of the topics, cluster settings or users.
using AdminRequests =
    boost::mp11::mp_list<DeleteTopicsRequest, CreatePartitionsRequest, DescribeConfigsRequest,
                         AlterConfigsRequest, IncrementalAlterConfigsRequest, DeleteRecordsRequest,
                         ElectLeadersRequest, DescribeAclsRequest, CreateAclsRequest,
                         DeleteAclsRequest, DescribeUserScramCredentialsRequest,
                         AlterUserScramCredentialsRequest>;
using PartitionRequests =
    boost::mp11::mp_list<ListOffsetsRequest, OffsetForLeaderEpochRequest, OffsetCommitRequest,
                         OffsetDeleteRequest, AddPartitionsToTxnRequest, TxnOffsetCommitRequest,
                         DescribeProducersRequest>;
// Their handlers take only the user's rights from it.
using OtherChanges =
    boost::mp11::mp_list<CreateTopicsRequest, AlterClientQuotasRequest, DeleteGroupsRequest>;

// Metadata and OffsetFetch decide in their handlers. Clients retry Produce and Fetch.
template <typename Request>
bool needs_current_metadata(const ServerContext& context, const Request& request) {
  if (boost::mp11::mp_contains<OtherChanges, Request>::value && context.has_access_control())
    return true;
  if (std::same_as<Request, OffsetDeleteRequest>) return true;
  if constexpr (boost::mp11::mp_contains<PartitionRequests, Request>::value) {
    return names_missing_partition(context.backend, request.topics);
  }
  return boost::mp11::mp_contains<AdminRequests, Request>::value;
}

// The body has version 0, which every client can parse, and names the versions to retry with.
void refuse_api_versions(Call& call) {
  constexpr Api kApi = ApiVersionsRequest::kApi;
  const ApiVersionsResponse response{.error = kUnsupportedVersion,
                                     .apis = {{kApi.key, kApi.min_version, kApi.max_version}}};
  call.send_body<ApiVersionsRequest>(Encoder::encode_chunks(response, 0, false));
}

template <typename Request>
Result<> dispatch_request(const CallPointer& call) {
  const RequestFrame& frame = call->frame;
  if (!boost::mp11::mp_contains<UnauthenticatedRequests, Request>::value &&
      !call->get_connection().is_authenticated()) {
    return make_error(ErrorCode::kPermissionDenied, "{} request before SASL authentication",
                      Request::kApi.name);
  }
  TRY(check_version(Request::kApi, frame));
  if constexpr (!std::same_as<Request, ProduceRequest>) {
    Request request;
    if (const Result<> decoded = decode_request(frame, request); !decoded) {
      return make_error(ErrorCode::kInvalidArgument, "{} request of version={}: {}",
                        Request::kApi.name, frame.version, decoded.error().message);
    }
    if constexpr (std::same_as<Request, FetchRequest>) {
      if (const ClientThrottle* throttle = call->get_connection().get_throttle())
        request.max_bytes = throttle->limit_fetch_size(request.max_bytes);
    }
    if (needs_current_metadata(call->context, request)) {
      const Duration timeout = boost::mp11::mp_contains<PartitionRequests, Request>::value
                                   ? kMetadataSyncTimeout
                                   : kAdminSyncTimeout;
      wait_for_current_metadata(
          call, timeout, [call, request = std::move(request)] { handle_request(call, request); });
    } else {
      handle_request(call, request);
    }
  }
  return {};
}

}  // namespace

Result<> dispatch_call(const CallPointer& call) {
  const RequestFrame& frame = call->frame;
  const std::size_t size = frame.bytes.size() - kSizePrefixLength;
  if (size > kMaxCallSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "request size={} exceeds the limit={} for api_key={}", size, kMaxCallSize,
                      frame.api_key);
  }
  // Any answer would deny that the client's topics and its user exist.
  if (frame.api_key != kApiVersionsKey && call->context.backend.get_cluster_id() == ClusterId{}) {
    return make_error(ErrorCode::kUnavailable, "this node has no cluster metadata yet");
  }
  if (call->get_connection().get_session().sasl.expects_bare_token) {
    handle_request(call, SaslAuthenticateRequest{frame.bytes.slice(kSizePrefixLength, size)});
    return {};
  }
  if (frame.api_key == kApiVersionsKey && frame.version > ApiVersionsRequest::kApi.max_version) {
    refuse_api_versions(*call);
    return {};
  }
  Result<> (*dispatcher)(const CallPointer&) = nullptr;
  for_each_request_type([&]<typename Request>(std::type_identity<Request>) {
    if (frame.api_key == Request::kApi.key) dispatcher = dispatch_request<Request>;
  });
  if (dispatcher != nullptr) return dispatcher(call);
  return make_error(ErrorCode::kInvalidArgument, "api_key={} is not supported", frame.api_key);
}

}  // namespace vrlog::kafka
