#pragma once

#include <boost/mp11/algorithm.hpp>

#include "kafka/protocol/acls.h"
#include "kafka/protocol/configs.h"
#include "kafka/protocol/credentials.h"
#include "kafka/protocol/fetch.h"
#include "kafka/protocol/group_admin.h"
#include "kafka/protocol/group_membership.h"
#include "kafka/protocol/group_offsets.h"
#include "kafka/protocol/metadata.h"
#include "kafka/protocol/offsets.h"
#include "kafka/protocol/produce.h"
#include "kafka/protocol/quotas.h"
#include "kafka/protocol/replica_admin.h"
#include "kafka/protocol/sasl.h"
#include "kafka/protocol/topic_admin.h"
#include "kafka/protocol/transaction_admin.h"
#include "kafka/protocol/transactions.h"

namespace vrlog::kafka::protocol {

// Every request that the server advertises and handles.
using Requests = boost::mp11::mp_list<
    ProduceRequest, FetchRequest, ListOffsetsRequest, MetadataRequest, OffsetCommitRequest,
    OffsetFetchRequest, FindCoordinatorRequest, JoinGroupRequest, HeartbeatRequest,
    LeaveGroupRequest, SyncGroupRequest, DescribeGroupsRequest, ListGroupsRequest,
    SaslHandshakeRequest, ApiVersionsRequest, CreateTopicsRequest, DeleteTopicsRequest,
    DeleteRecordsRequest, InitProducerIdRequest, OffsetForLeaderEpochRequest,
    DescribeConfigsRequest, AlterConfigsRequest, SaslAuthenticateRequest, CreatePartitionsRequest,
    DeleteGroupsRequest, OffsetDeleteRequest, IncrementalAlterConfigsRequest,
    DescribeClientQuotasRequest, AlterClientQuotasRequest, DescribeClusterRequest,
    DescribeAclsRequest, CreateAclsRequest, DeleteAclsRequest, DescribeLogDirsRequest,
    ElectLeadersRequest, DescribeUserScramCredentialsRequest, AlterUserScramCredentialsRequest,
    AddPartitionsToTxnRequest, AddOffsetsToTxnRequest, EndTxnRequest, TxnOffsetCommitRequest,
    WriteTxnMarkersRequest, DescribeProducersRequest, DescribeTransactionsRequest,
    ListTransactionsRequest>;

// Calls callback(std::type_identity<Request>) for each of Requests.
void for_each_request_type(auto callback) {
  boost::mp11::mp_for_each<boost::mp11::mp_transform<std::type_identity, Requests>>(callback);
}

}  // namespace vrlog::kafka::protocol
