#pragma once

#include <cstdint>

#include "base/ids.h"
#include "format/version.h"

namespace vrlog::format {

// The table of what each format version adds. An enumerator's value is the first version that has
// the feature, so a released row never changes. See docs/internals/changing-formats.md.
enum class Feature : std::uint8_t {
  kDeleteRecords = 2,  // DeleteRecordsCommand and its requests
  kReplicatedOp = 2,   // replicated_op of Prepare and DurableState

  kCompactLayout = 3,  // New segments have storage::kCompactLayout.

  kEarlyPurge = 4,        // The files of a purged topic are deleted before its groups stop.
  kExactGrants = 4,       // Grant::is_exact
  kExpiredProducers = 4,  // partition::ExpiredProducers
  kForkMarkers = 4,       // CheckpointAnnex and ExchangeLineages
  kHiddenRecords = 4,     // HideRecordsCommand, UndeleteRecordsCommand and their requests
  kJoinGroup9 = 4,        // JoinGroup 8 and 9, and CreateTopics 6 and later
  kMinLeaderEpoch = 4,    // min_leader_epoch of the metadata, and RaiseEpochCommand
  kPeerGenerations = 4,   // node::PeerGenerations
  kRequestDeadlines = 4,  // RoutedRequest::deadline_ms, ForwardedReplies::send_time_ms
  kRetentionPreview = 4,  // PreviewRetentionRequest
  kSnapshotParts = 4,     // ReadSnapshotPart
  kWitness = 4,           // Every process that may run on a disk updates its ShardWitness.

  kCheckpointLog = 5,     // Checkpoints are stored in a log for each shard.
  kClientSoftware = 5,    // software of an exported session
  kDeleteOffsets = 5,     // DeleteOffsetsQuery and OffsetsDeleted
  kHealthReports = 5,     // HealthReport, SilenceNotice, and Update::slow_nodes
  kIncrementalState = 5,  // A checkpoint can be a delta. A digest is a sum of row checksums.
  kKafka4Requests = 5,    // Metadata 13 and the other request versions of kVersionLimits
  kKafkaAcls = 5,         // Denials, kDescribe, kCreate, and ACLs of a user without a credential
  kLargeEntries = 5,      // An entry that holds one batch can exceed kMaxRegularEntrySize.
  kMetadataBase = 5,      // MetadataFile::base_checksum
  kMirrorTargets = 5,     // Topics that refuse producers, and SkipOffsetsCommand
  kQuotas = 5,            // The quotas of the metadata
  kSharedReplyData = 5,   // RoutedReply::repeats_data
  kVolumes = 5,           // Several data directories, and a change of the shard count

  kBlockLayout = 6,  // New segments have storage::kBlockLayout.

  kDamagedRecordReads = 7,  // ReadDamagedRecords
  kForkEvidence = 7,        // is_vote_asserted, asserted_view_op and view_start
  kFoundingBranch = 7,      // Assignment::founding_branch
  kMemberSyncState = 7,     // MemberRecord::is_sync_pending and MemberSynced
  kMinRecordEpoch = 7,      // TopicDefinition::min_record_epoch
  kOffsetQueryIndexes = 7,  // OffsetsQuery::partition_indexes
  kOrigins = 7,             // vsr::Origin
  kPendingInSync = 7,       // DigestState::kPendingInSync
  kPreviousLevel = 7,       // FormatState::previous_level
  kWalOverflow = 7,         // A WAL can continue in an overflow file.

  kDiskReports = 8,           // NodeReport::disks
  kPairings = 8,              // Pairing, in DurableState and vsr::Heartbeat
  kPartitionLimits = 8,       // control::kPartitionLimits
  kBatchCrcs = 8,             // A packed producer has the CRCs of its last batches.
  kManyOrigins = 8,           // The replicated OriginTable has as many rows as a primary's copy.
  kVolumePositions = 8,       // NodeReport::volumes and WalWitness::volumes
  kAnonymousRestriction = 8,  // A new cluster sets acl.restrict.anonymous.
  kFailureCodes = 8,          // ErrorCause and ReplicaProblem accompany the messages.
  kTopicState = 8,            // TopicDefinition::state
  kTransactions = 8,          // partition::TransactionTable, and the coordinators' transactions
  kCompaction = 8,            // CompactCommand, range files, sparse batches, and timestamp limits
  kAutoBalance = 8,           // Assignment::is_pinned, and the automatic RebalanceState
  kFleetRolls = 8,            // FleetRoll, RollStep and NodeReport::load

  kSpanDurations = 9,      // Retention spans merge by their duration and size.
  kCoordinatorLosses = 9,  // TransactionSnapshot::last_view; a successor ends its predecessors
  kRightAll = 9,           // Right::kAll and User::has_only_acls
  kListingPages = 9,       // ListTransactionsQuery::start_id
};

constexpr FormatVersion get_first_version(Feature feature) {
  return FormatVersion{static_cast<std::uint8_t>(feature)};
}

constexpr bool has_feature(FormatVersion version, Feature feature) {
  return version >= get_first_version(feature);
}

}  // namespace vrlog::format

namespace vrlog {

using format::Feature;

}  // namespace vrlog
