# The replica library, and codes instead of text

## Problem

In 1.5.0, six files decided whether a copy of the data may be deleted, and no test named the classes that did so. Five callers
drove `ChecksumRecords`, each with its own rule of equality, and four functions wrote archives. `ReplicaSet` read the cluster
metadata and created all three kinds of state machine, so none of this could run without a whole node. Several conditions matched
the text of an error, so rewording a message changed behaviour, also between releases. Compaction must edit all of it.

## Lifecycle

| Option | Verdict |
|---|---|
| Keep `ReplicaSet` in `node`, and move only the leaves | The library would not hold the code that deletes. |
| Make the slot a variant of seven states | Not built. A closing replica outlives its state by one disk job, and the highest heard epoch must survive a return from departing to running. The alternatives would share most of their fields. |
| Keep the slot plain, and make the *facts* a variant | Chosen. Each situation names exactly what its rule reads, so a test row is one line. |

The first guess was one kind of facts for a running replica. It does not work: after new metadata a replica that needs a new
incarnation resumes, and at the next tick it is suspended again. One rule for both would have changed that order, so there are
`AssignedCopy` and `TickedCopy`. The tick also needs no lookup in the metadata that way.

`DeletionProof` has a private constructor. `ReplicaSet::delete_copy` takes one, and is the only caller of `ShardStore::remove_replica`.
Two paths are weaker than that type. A boot removes superseded copies inside `storage`, which lies below the library, so it calls back
through `DirectoryOptions::release_superseded`, and gets no proof object. And a learner that replaces an unusable copy overwrites its
record through `create_replica`, which only the `Delete` step does for an occupied slot.

`NodeOptions` derives from `replica::HostOptions`. A member would have changed every use of 15 options, and a copy would let the two
differ. The cost is that those options have no designated initializers.

## History

`HistoryVerifier::compare_digests` is the one rule of equality, and `make_digest` the one conversion of a reply. Compaction adds its
revision to `vsr::RecordDigest`, and returns `kUnknown` there. `cluster verify` then retries, the scrubber reports nothing, and an
unusable copy is kept or archived.

A running replica asks the peer first and then reads the same range itself, because the peer's answer bounds the read. An unusable one
must read first, because only its own batches show where its intact ranges end. So an unusable copy is a `HistorySource` only for its
lineage, and passes its records as digests.

One mistake was caught by reading. Treating a peer without lineages as `kUnknown` for every source is right for a running replica. But the
empty directory that remains after an archive would then have been archived again without end.

`SegmentLog` became three more classes and not two. Recovery and deletion both change the start and the expiry markers, so that state
is `SegmentRetention`.

## Codes

| Option | Verdict |
|---|---|
| More values of `ErrorCode` | Every switch on it, the HTTP statuses and the exit statuses would change. |
| One enum for each kind of call | A control failure passes through three layers as an `Error`, which would drop it. |
| `Error::cause` beside the code | Chosen. One field crosses replica calls, control calls and the admin API. |

Below format 8 the sender clears the code, and the receiver derives it in `format/failure_codes.cpp`. The frame's version selects that,
and not an empty code, so at format 8 a message that happens to end in "is damaged" means nothing. Until format 7 leaves the support
window, the matched messages must keep their text. The protocol's tests compare code and text after each timed run.

Whether a fatal error fails one disk or stops the node depended on whether its message contained the disk's path. It now depends on its
source: the store, the segments and the disk's refusals have the cause `kStoredFile`.

One match remains: `vrlog mirror` finds the topic that it abandons by its name in the error's message. That needs a value beside the
error and not a code, at about 20 places that create one, and some of those errors come from the target cluster.

## Checks

The simulator prints one checksum of all traffic and disk operations of a seed. Each step was compared with the commit before it.

| Step | Seeds | Different checksums |
|---|---|---|
| `SegmentLog` | 100 | 0 |
| The library and the lifecycle policy | 150 | 0 |
| The verifier and the archives | 100 | 0 |

The codes add bytes to frames of format 8, so that comparison does not apply to them.
