#pragma once

#include "kafka/connection/call.h"
#include "kafka/protocol/requests.h"

// One handler for each request type but Produce. It answers call exactly once, at once or later.
namespace vrlog::kafka {

// cluster_handlers.cpp
void handle_request(const CallPointer& call, const protocol::ApiVersionsRequest& request);
void handle_request(const CallPointer& call, const protocol::MetadataRequest& request);
void handle_request(const CallPointer& call, const protocol::DescribeClusterRequest& request);
void handle_request(const CallPointer& call, const protocol::InitProducerIdRequest& request);

// fetch_handler.cpp
void handle_request(const CallPointer& call, const protocol::FetchRequest& request);

// offset_handlers.cpp
void handle_request(const CallPointer& call, const protocol::ListOffsetsRequest& request);
void handle_request(const CallPointer& call, const protocol::OffsetForLeaderEpochRequest& request);
void handle_request(const CallPointer& call, const protocol::DeleteRecordsRequest& request);

// group_handlers.cpp
void handle_request(const CallPointer& call, const protocol::FindCoordinatorRequest& request);
void handle_request(const CallPointer& call, const protocol::JoinGroupRequest& request);
void handle_request(const CallPointer& call, const protocol::SyncGroupRequest& request);
void handle_request(const CallPointer& call, const protocol::HeartbeatRequest& request);
void handle_request(const CallPointer& call, const protocol::LeaveGroupRequest& request);
void handle_request(const CallPointer& call, const protocol::OffsetCommitRequest& request);
void handle_request(const CallPointer& call, const protocol::OffsetFetchRequest& request);
void handle_request(const CallPointer& call, const protocol::OffsetDeleteRequest& request);
void handle_request(const CallPointer& call, const protocol::DescribeGroupsRequest& request);
void handle_request(const CallPointer& call, const protocol::ListGroupsRequest& request);
void handle_request(const CallPointer& call, const protocol::DeleteGroupsRequest& request);
void handle_request(const CallPointer& call, const protocol::TxnOffsetCommitRequest& request);

// transaction_handlers.cpp
void handle_request(const CallPointer& call, const protocol::AddPartitionsToTxnRequest& request);
void handle_request(const CallPointer& call, const protocol::AddOffsetsToTxnRequest& request);
void handle_request(const CallPointer& call, const protocol::EndTxnRequest& request);

// transaction_admin_handlers.cpp
void handle_request(const CallPointer& call, const protocol::DescribeProducersRequest& request);
void handle_request(const CallPointer& call, const protocol::WriteTxnMarkersRequest& request);
void handle_request(const CallPointer& call, const protocol::DescribeTransactionsRequest& request);
void handle_request(const CallPointer& call, const protocol::ListTransactionsRequest& request);

// topic_handlers.cpp
void handle_request(const CallPointer& call, const protocol::CreateTopicsRequest& request);
void handle_request(const CallPointer& call, const protocol::DeleteTopicsRequest& request);
void handle_request(const CallPointer& call, const protocol::CreatePartitionsRequest& request);
void handle_request(const CallPointer& call, const protocol::DescribeConfigsRequest& request);
void handle_request(const CallPointer& call, const protocol::AlterConfigsRequest& request);
void handle_request(const CallPointer& call,
                    const protocol::IncrementalAlterConfigsRequest& request);

// quota_handlers.cpp
void handle_request(const CallPointer& call, const protocol::DescribeClientQuotasRequest& request);
void handle_request(const CallPointer& call, const protocol::AlterClientQuotasRequest& request);

// acl_handlers.cpp
void handle_request(const CallPointer& call, const protocol::DescribeAclsRequest& request);
void handle_request(const CallPointer& call, const protocol::CreateAclsRequest& request);
void handle_request(const CallPointer& call, const protocol::DeleteAclsRequest& request);

// credential_handlers.cpp
void handle_request(const CallPointer& call,
                    const protocol::DescribeUserScramCredentialsRequest& request);
void handle_request(const CallPointer& call,
                    const protocol::AlterUserScramCredentialsRequest& request);

// replica_handlers.cpp
void handle_request(const CallPointer& call, const protocol::DescribeLogDirsRequest& request);
void handle_request(const CallPointer& call, const protocol::ElectLeadersRequest& request);

// sasl_handlers.cpp
void handle_request(const CallPointer& call, const protocol::SaslHandshakeRequest& request);
// Also receives the bare tokens that follow SaslHandshake version 0.
void handle_request(const CallPointer& call, const protocol::SaslAuthenticateRequest& request);

}  // namespace vrlog::kafka
