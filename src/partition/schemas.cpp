#include "partition/schemas.h"

#include "format/catalog.h"
#include "partition/requests.h"
#include "partition/snapshot.h"
#include "storage/segment/segment_index.h"

namespace vrlog::partition {

void register_schemas(format::Catalog& catalog) {
  catalog.add_type<Command>("partition.Command");
  catalog.add_type<Snapshot>("partition.Snapshot");
  catalog.add_type<AppendReply>("partition.AppendReply");
  catalog.add_type<FetchRequest>("partition.FetchRequest");
  catalog.add_type<CancelFetchRequest>("partition.CancelFetchRequest");
  catalog.add_type<FetchReply>("partition.FetchReply");
  catalog.add_type<ListOffsetRequest>("partition.ListOffsetRequest");
  catalog.add_type<ListOffsetReply>("partition.ListOffsetReply");
  catalog.add_type<EpochEndRequest>("partition.EpochEndRequest");
  catalog.add_type<EpochEndReply>("partition.EpochEndReply");
  catalog.add_type<DeleteRecordsRequest>("partition.DeleteRecordsRequest");
  catalog.add_type<DeleteRecordsReply>("partition.DeleteRecordsReply");
  catalog.add_type<UndeleteRecordsRequest>("partition.UndeleteRecordsRequest");
  catalog.add_type<PreviewRetentionRequest>("partition.PreviewRetentionRequest");
  catalog.add_type<PreviewRetentionReply>("partition.PreviewRetentionReply");
  catalog.add_type<TransactionalAppendRequest>("partition.TransactionalAppendRequest");
  catalog.add_type<UpdateTransactionRequest>("partition.UpdateTransactionRequest");
  catalog.add_type<UpdateTransactionReply>("partition.UpdateTransactionReply");
  catalog.add_type<DescribeProducersRequest>("partition.DescribeProducersRequest");
  catalog.add_type<DescribeProducersReply>("partition.DescribeProducersReply");
  catalog.add_type<storage::SegmentIndex>("storage.SegmentIndex");
}

}  // namespace vrlog::partition
