# The independent check

The product's authors also wrote its simulator and `vrlog-bench`, so all three can share a wrong
assumption. A model that wrote none of them listed the promises (`docs/guarantees.md`), recorded stock
clients under faults (`tests/faults`), and read the safety-critical code.

## Choice of fault injection

| Need | Chosen | Rejected |
|---|---|---|
| Partitions between nodes that all use 127.0.0.1 | One network namespace; each node has its own group ID, from which nftables marks its connections | A namespace for each node needs other addresses than `vrlog dev` writes. A proxy hides resets. |
| Power loss | `EXT4_IOC_SHUTDOWN` without a journal flush, on a loop device | SIGKILL keeps the page cache. |
| Slow disks | `FIFREEZE` in a duty cycle | The test machine has no device mapper. It has no netem either, so packets are lost but not delayed. |

## Defects found

Each was reproduced with real processes before it was fixed. None was in the replication protocol: all
five are interactions between components that are right by themselves.

**1. A batch overtook its refused predecessor.** The partition resumed appends after a full disk "in a
pause between refusals, or after 1 s". With the refusal delayed on its way to a forwarding node, the
second batch of a connection was stored and the first was not. Reading the router showed a second path
that its author had not reported: the full primary hands over, and the router resubmits the successors to
the new one. No timeout closes either. The primary now changes its admission token before it resumes, and
the router fails the successors of a refused batch instead of resubmitting them.

**2. Retention by outdated settings.** `topic alter` raised `retention.ms` and succeeded; a majority that
was cut off from the control group, or had just booted, deleted by the old value. Replicating the setting
in the partition's log would not help, because the cut-off majority never hears of it. Making `alter`
wait for every partition would only report the problem. Retention now needs a live control session. The
cost is that disks fill during a long control outage.

The same cut-off majority can append to a sealed partition. That stays: the nodes cannot tell it from a
control outage, in which appends must continue. The records stay readable, and a test shows it.

**3. An empty node denied that topics exist.** For a few milliseconds after a boot on a wiped disk, a node
answered Metadata with `UNKNOWN_TOPIC_OR_PARTITION` and cluster ID 0. librdkafka then dropped the topic's
partitions and refused to produce. A node that missed a topic's creation did the same. It appeared only
when several nodes restarted at once, so that clients asked the empty one. A node without metadata now
closes connections, and one with unconfirmed metadata answers `LEADER_NOT_AVAILABLE`.

**4. Full backups deadlocked the cluster.** `min_free_space` was checked only by the primary, and a full
node hands its primaries to one with space. Two backups therefore wrote until 0 and 45,056 bytes were
free. They could not checkpoint, their WALs filled, and the control group lost its quorum, so the topic
could not be deleted. Filling a disk with another file, as the first tests did, never showed it: the
reserve file covered the few seconds of load. Refusing appends whenever any member is full was simplest,
but lets one disk stop a partition. Now a full backup falls behind while the others form a majority, and
otherwise the primary refuses. Heartbeats carry `is_disk_full` for that.

**5. A fatal error in an idempotent librdkafka producer.** The soak found it after 5 minutes of seed 2; no
scripted test had. A batch timed out on a cut-off primary while its successor went to the new primary,
which saw a gap and answered error 45. All existing protection was for refusals that the connection or the
primary knew of. A benchmark showed the same error at the same time; `producer-sequences.md` has the fix.

The soak also showed three defects of the harness: a deleted filler file came back after a power loss; a
remount returned the shut-down file system, probably because another mount namespace held it; and a node
with a failed disk was expected to exit although it had nothing to write.

## Defects in formats 2 and 3

A second reading, of the patches of releases 1.1.0 and 1.2.0, found five more before those were cut.

**6. An abandoned DeleteRecords deleted later records.** Offset -1 means the high watermark, and the primary
resolved it at each execution, although the router treats the request as safe to repeat and reorder. A request
that had waited in a paused or cut-off node emptied the partition after its client had deleted elsewhere and
appended again. The receiving node now resolves the offset, checks that the client is still connected, and sends
a fixed offset. No history contained DeleteRecords, so no test could have seen it. The soak now sends them and
abandons them after 0.5 s. On the unfixed code it failed in its first run, of 8 minutes, and so did both variants of
`test_abandoned_deletion_spares_later_records`.

The other four were fixed from the reading, without a reproduction of the original behaviour.

| Defect | Fix |
|---|---|
| 7. A 1.0.0 primary answers "not executed" to DeleteRecords, and the router would resubmit it without end. | The receiving node refuses it while the format floor is 1. The topic's version was the first proposal, but would also refuse the deletion that unblocks a partly finished revert. |
| 8. Salvage copied records that were deleted inside a batch. | It starts at the low watermark. |
| 9. A missing layout 1 file is repaired into its compact predecessor. The replica then sent those records as compact, which a 1.0.0 learner refuses. | A chunk takes its layout from the replicated state. That replica's own disk is still refused by 1.0.0; this was reproduced, and is a documented limit. |
| 10. A second revert could leave a group two formats above its topic, with a blocker that it never reported. | A group steps down one format at a time. |

Suspicions that tests of the releases did not confirm: 4,000 batches with every codec, null and empty fields,
and extreme timestamps and producer IDs came back byte for byte through layout changes, damage and a rollback.
Finalize, revert and DeleteRecords work on full disks. A node that is down during two reverts and the deletion
of its compact records converts and runs 1.0.0.

## Defects that soaks of mixed releases found

The first two are fixed in 1.2.1, and the others in 1.2.2.

**11. `cluster verify` reported different records that were equal.** Each member checksums whole reads until it
has passed 16 MiB. A read that stopped at damage moved one member's end offset, and the comparison took that for a
difference. A partition of the soak passes 16 MiB only after about 35 minutes, so no shorter run could fail. The
verifier now asks again, up to the lowest end.

**12. A roll stalled on a permit that nobody could release.** A partition delayed a `permit.request`. Its
repetition was granted, the node restarted, and the original arrived 15 ms after the new process had registered. That
process got a permit of its own, which ends only with a restart or after 5 minutes. Sending the process ID with the
request would be refused by older primaries. The fence that protects topics and users from abandoned requests now
covers nodes, which needs no new field. It also keeps a delayed release from ending a later permit.

**13. Scattered damage is repaired at two ranges a second.** It ended the soak of 1.2.1 after 55 minutes. Every boot and
change of layout starts a segment, and all of one node's segments were truncated. Reads find those ranges one at a time.
`RecordRepair` waits 500 ms whenever it knows of no damage, and a range that is found meanwhile does not wake it. The log
shows one successful repair every 500 ms for each group, until `cluster verify` gave up after 10 s. A read that finds
damage now starts the repair. Older releases stay slow, so the verifier also retries with a single read, and takes each
repaired range as progress.

| Damaged node | Verifying node | `cluster verify` with 60 truncated segments |
|---|---|---|
| 1.2.1 | 1.2.1 | Fails after 10 s |
| 1.2.1 | Fixed | 22.4 s |
| Fixed | 1.2.1 | 3.7 s |
| Fixed | Fixed | 1.6 s |

**14. A truncated WAL was only partly rewritten.** Boot scans to one window past the head, and rewrote only what it had
scanned. The node then reported itself healthy, although the ring lacked blocks for up to a lap. In one soak, a write into
that part met a full disk and stopped the node. In another, the node lost power with its head inside that part, which boot
took for undecidable writes. A second node had just lost its replicas, so three partitions stopped for good.

Nothing had shown it, for three reasons. The unit test truncated the file to 0 bytes, which makes boot scan all of it. The
simulator accepted any exit for lack of space on its damaged node. And a busy shard fills the gap within seconds. Our first
reproduction also failed, because the node freed its reserve file before the head reached the gap. A boot that finds
any damage or hole now scans the whole ring. Damage that lies only far ahead of the head is a documented limit.

**15. Memory kept growing after the change to direct reads.** No release had it. The medians by quarter of a 16-minute
soak were 42, 58, 83 and 91 MB. The new huge pages were the obvious suspect, but held only 14 MB. The malloc arenas had
grown from mostly 3.5 MB each to as much as 20. Every buffered read made a 4 KiB-aligned allocation, whose memory
glibc 2.36 rarely reuses. That cause was inferred, not isolated: one commit removed those allocations and pooled the output
buffers. A higher trim threshold was reverted with it.

## Tests that were changed after a failure

| Change | Finding |
|---|---|
| The partition's random history scrubs twice | As strict. The first call only ends a pass that began before the damage. |
| It repairs again after its last power cut | Weaker: a repair that was not durable would have passed. A further power cut without a repair restores the check, and the test fails if the repair omits its sync. |
| Protocol probe coverage counts scenarios as well as seeds | Every probe must still be hit, and the rare one got its own scenario. |
| The simulator ignores a vote that is older than an acknowledgement in the same view | Right: the vote was created before the acknowledgement. |
| It exempts a view that only a restored disk had stored | A real limit of promise 3, now documented. |
| It kills a node that has not stopped after 3 s | Weaker: it hid a hanging shutdown in every seed. It now applies only with the strict quorum. |
| Its producers slow down to 2 batches a second after 25 | Weaker: recovery was no longer checked under load. 8,000 seeds passed without the slowdown and with the previous change. A tenth of the seeds now keep the full rate. |
| Its operator lowers a strict quorum that waits for a member | Still lenient: it does not verify that the member is lost, so liveness under `strict` is checked only weakly. |
| The test that delays WAL writes with strace selects the thread writer | It no longer covered the default writer. A test with frozen file systems does. |
| A deposed idle primary may take a quiescent interval to notice, not a heartbeat | Follows the design for idle replicas. A second test holds a primary that has a request to the old bound. |
| Placement allows a spread of two primaries for any small topic | Too wide: one shape needs it. Only that shape is now exempt. |
| The limit on buffered input rose from 128 to 138 MiB | Right: it follows from the budget, two completing requests and one read a connection. The cap on address space is unchanged. |
| The test of defect 1 frees two disks, not one | Follows the fix of defect 4, after which one disk with space accepts no append. |
| The ListOffsets client sends two queries instead of calling `get_watermark_offsets` | The checks are unchanged; see the soak of seed 6 below. |
| Three upgrade tests that require zero errors give `vrlog-bench` 10 s request and former-leader timeouts | A change of timing: the generator left a former leader after 200 ms, which stock clients do not, and counted that as an error. The assertions are unchanged, but a stall of that length no longer fails these tests. |
| The revert to format 1 is repeated with `--format-version=1` if its refusal says so | As strict: it follows the fix of a defect in the command, and still requires format 1. |
| The soak sends `cluster verify` to the node that runs the current build | The older releases keep defect 11. All replicas are still compared. |
| With older releases, the soak ends a permit that has lasted 30 s | They keep defect 12. The report counts each case as `stuck_permit`, and a run without them has no such step. |
| The retention test waits for the retained offsets, not for at most three segments | As strict: the bounds on the consumed records are unchanged. |
| The simulator takes no fetched entry of a later view for a promise, and forgets a disk's deletions when it is restored | Right in both cases. |
| It lets a late founder on an intact disk count as restored | Slightly wider than needed: it exempts any replica that is first written in a later epoch. |
| It counts a view as durable only once it is written or a boot has synced it | Right: a power loss during that boot can still undo the write. |
| It exempts a view that no other member of a restored replica's epoch had stored | Weaker: such a view can have started, in a later epoch. The change was withdrawn, except for views that only learners hold. One seed failed until 1.2.2 fixed the product. |
| It no longer exempts late founders, and accepts an exit for lack of space only in a boot after damage | Stricter. Its new fault draws a random number, so most regression seeds take other paths; unit tests hold the two latest cases. |
| The soak restarts an older release that exits by defect 14 | More lenient, and withdrawn: the next failure showed that the defect also stops partitions. |
| After it truncates an older release's WAL, the soak boots that node once on the current build | Every check and random draw is unchanged, and the product's author read it. It avoids a defect that those releases keep, so they are no longer tested on a truncated WAL. |
| The test of a restored primary boots a restored disk instead of calling `mark_restored` | As strict: no product code called that function. |
| A polling client's new connection waits 900 ms between Metadata requests, and the test expects no redirection after 10 s | Follows the product's new rule. An older connection keeps 200 ms, and a new test asserts the other side. |
| The TLS key update test first runs 200 iterations | As strict: its output is now encrypted in slices, and the assertions are unchanged. |
| The time limits of Metadata failover moved to a simulated clock (1.2.3, no failure) | Stricter: three assertions had also passed whenever the limit had elapsed. |
| The peer network tests count refusals and sent frames instead of calling two hooks (1.2.3, no failure) | As strict: 11 frames of 100,000 bytes are below the former bound on the queue. |
| The buffer pool and transfer limiter tests follow the shared budget and the grant to the oldest waiter (1.2.3, no failure) | As strict: each asserts the exact new counts or order. |
| A cold read takes a huge page if it is direct, and not if its steps are large (1.2.4, no failure) | As strict: it follows the reverted design, and asserts both cases. |
| The secure soak converts kafka-python's TLS errors | No check changed. It avoids a defect of that client; see below. |
| An hour's soak may grow by 3 MiB, not by a fifth plus 8 MiB | Stricter. It was chosen before any such run of 1.2.3, and four of them failed it. |

## Soak runs

Six nodes on one machine at a load average of 100 to 200, with disk images in tmpfs. Memory is the
anonymous resident set of the node that is never restarted. No run reached an hour.

| Seed | Minutes | Rounds | Acknowledged | Result | Median memory by quarter, MB |
|---|---|---|---|---|---|
| 1 | 8 | 49 | 205,310 | Ended by the harness's remount | |
| 2 | 3 | 23 | | Ended by the harness's wait for an exit | |
| 3 | 30 | 217 | 1,045,022 | The same. The partial history has no violation. | |
| 2 | 5 | 36 | | Defect 5 | |
| 2 | 33 | 220 | 1,037,028 | Passed | 22, 29, 32, 31 |
| 6 | 33 | 238 | | One false report | |
| 7 | 12 | 95 | 417,348 | Passed | 13, 20, 22, 24 |
| 8, with candidates of three releases at format 1 | 7 | 48 | 244,724 | Passed | 13, 18, 22, 23 |

Memory levels off after about 20 minutes. In the passing runs, the medians of descriptors stayed between
73 and 78, and those of disk use between 189 and 226 MB.

In seed 6, one listing had the end offset as its start, and the next had the right start 30 ms later.
It took 5.5 s, just over `request_hold_timeout`. librdkafka's `rd_kafka_query_watermark_offsets` sends two
requests, lets the second one's success overwrite the first one's error, and then sets `low = high`.
That cause was inferred from its source, not from a packet capture.

### With real releases

These ran on one machine, and mixed 1.0.0, 1.1.0 and 1.2.0 with the build of the time. A *walk* is a temporary variant
that changes to a random format in every round, and deletes the compact records that block a revert.

| Seed | Minutes | Rounds | Acknowledged | Result |
|---|---|---|---|---|
| 13, before the fix of defect 6 | 8 | | | Defect 6 |
| 11 and 12 | 10 each | 107 | 694,938 | Passed |
| 21 to 23, first walk | Under 9 | | | Ended by the variant, which expected a revert to raise the format of groups below its target |
| 21 and 22, walk | 12 each | 79 | 951,559 | Passed |
| 41, one shard and `rereplication_delay = "1s"` | 15 | 74 | 593,114 | Passed |
| 42, 640 further active partitions | 12 | 41 | 457,473 | Passed |
| 31 | 39 | 190 | 1,568,496 | Defect 11. The partial history has no violation. |
| 24, walk | 3 | 7 | | Defect 12 |
| 31 and the walk of 24, after both fixes | 18 each | 148 | 1,438,491 | Passed |
| 51 and 52 | 9 and 8 | 90 | 688,072 | Passed |

### Release 1.2.1

Seed 1 failed after 55 minutes, 276 rounds and 2,192,776 acknowledged records, on defect 13. Separate machines passed
22 minutes with 938,333 records.

### Toward release 1.2.2

These ran in parallel, on a virtual machine of 4 cores
each, and met defect 14 twice in their first 15 minutes. *Mixed* is 1.0.0 to 1.2.1 with the commit's build, and *current* is two
copies of that build. From 022ab5d on, defect 14 is fixed and older releases get no truncated WAL. Rounds and records are totals.

| Commit | Seeds | Releases | Minutes | Rounds | Acknowledged | Result |
|---|---|---|---|---|---|---|
| ef7d0d6 | 101 to 107 | Mixed | 5 each | 188 | 1,490,240 | Passed |
| a980aa8 | 1 | Mixed, without 1.2.1 | 55 | 268 | 2,197,035 | Passed |
| a980aa8 | 1 | Mixed | 7 | 36 | | Defect 14: a node exited |
| a980aa8 | 64 | Mixed | 13 | 61 | | Defect 14: three partitions stopped |
| a980aa8 | 61 | Mixed | 55 | 266 | 2,257,153 | Passed |
| a980aa8 | 62 and 63 | Mixed | 40 each | 385 | 3,317,748 | Passed |
| a980aa8 | 65 | Mixed | 20 | 106 | 797,161 | Passed |
| a88a735 | 66 | Mixed | 45 | 234 | 1,829,420 | Passed |
| 022ab5d | 1, and 69 to 74 | Mixed | 36 each | 1,241 | 9,950,773 | Passed |
| 022ab5d | 64 | Mixed | 20 | 101 | 817,795 | Passed |
| 022ab5d | 75 to 77 | Current | 36 each | 817 | 4,390,936 | Passed |
| 78e674b | 78 | Mixed | 31 | 150 | 1,256,743 | Passed |
| 4e9c51c | 92 and 94 | Mixed | 23 each | 241 | 1,910,395 | Passed |
| 4e9c51c | 93 | Current | 23 | 175 | 936,995 | Passed |
| fbd040c | 84 | Current | 13 | 89 | 486,508 | Passed |
| fbd040c | 85 | Mixed | 13 | 61 | 556,016 | Passed |
| fbd040c | 86 | Current | 16 | 103 | 655,945 | Passed |
| fbd040c | 95 and 97 | Mixed | 16 each | 169 | 1,246,455 | Passed |
| fbd040c | 96 | Current | 16 | 115 | | Defect 15. The history has no violation. |
| f5a64b5 | 95; 96 | Mixed; current | 9 each | 111 | | Stopped after the fix of defect 15, at 74 and 75 MB |

Separate machines passed 8 minutes on a88a735, with 358,900 records. After 55 minutes, the final read and the checks take one
minute and about 3 GB.

Memory rose by a few MB in each quarter of most runs, also before defect 15. Four mixed soaks of release 1.2.2 therefore
sampled `mallinfo2` in the measured node for 26 minutes. All passed. These are the medians of the second and the last sixth.

| Seed | Allocated, MB | Free in glibc's arenas, MB | Anonymous memory, MB |
|---|---|---|---|
| 201 | 9.0, 10.3 | 23.2, 27.6 | 45.4, 53.1 |
| 1 | 9.3, 11.7 | 22.2, 27.2 | 42.2, 52.9 |
| 95 | 8.9, 11.7 | 20.9, 26.2 | 42.5, 52.2 |
| 201 with `MALLOC_ARENA_MAX=1` | 9.4, 11.3 | 3.7, 6.0 | 27.2, 32.8 |

The arenas hold 20 MB and about half of the growth. Allocated memory also rises in every run, by about 0.1 MB a minute.
We have not found out whether that is a leak, or bounded state such as the caches of the growing permanent topic.

The release itself (9d16522) passed seven runs of 60 minutes with 16,514,487 records, under the limit of a fifth plus 8 MiB.
Memory rose by 3 to 5 MB from the second quarter to the last in six, and by 15 MB with seed 201, to between 53 and 63 MB.
Separate machines passed 28 minutes with 1,201,232 records.

### Toward release 1.2.3

Reading each change found no wrong answer or loss of data, but three lesser defects. The check did not reproduce them.

| Defect | Fix |
|---|---|
| Any 5 ms wait for the output budget closed clients that had received nothing for 250 ms. | A Fetch must have waited for 200 ms. |
| Repairs that keep timing out could take every transfer permit, once the shortest transfer went first. | Every eighth permit goes to the oldest waiter. |
| Thirty buffer pools could each keep 32 MiB, and none is trimmed while an upgrade waits for its permit. | They share 32 MiB. |

The first soaks with TLS and SASL found two more. `--prefix=` took the next argument as its value, which 1.2.3 fixes. And
kafka-python 2.0.2 does not catch the `SSLEOFError` of a send to a node that has just exited, so its producer repeats that send
forever. The two runs that logged the client's exceptions both show this.

| Commit | Seeds | Releases | Minutes | Rounds | Acknowledged | Result |
|---|---|---|---|---|---|---|
| 1.2.2, secure | 301; 302 | Mixed; current | 0 | | | Failed: `--prefix=` |
| 1.2.2, secure | 301; 302 | Mixed; current | 5; 4 | 23 | | Failed: a kafka-python producer stopped |
| The same, with the client's log | 301; 302 | Mixed; current | 11; 9 | 75 | | Failed: the same |
| 5460b7c, secure | 301; 302 | Mixed; current | 16 each | 169 | 1,061,720 | Passed |
| 5460b7c, `output_buffer_size = "1MiB"` | 317; 318, secure | Mixed; current | 16 each | 194 | 1,227,025 | Passed |
| b8f985e | 201; 96 and 202 | Mixed; current | 16 each | 311 | 1,956,429 | Passed |
| b8f985e, separate machines | | Mixed | 7 | | 292,881 | Passed |
| c04dc82 | 1 and 64 | Mixed | 14 each | 145 | 1,125,210 | Passed |
| c04dc82, secure | 301; 303 | Mixed; current | 14 each | 164 | 1,009,221 | Passed |
| 4d4d730, the release | 1, 95, 201; 301, secure | Mixed | 60 each | 1,148 | 9,341,718 | Failed: memory grew by 5.3 to 9.7 MB. No history has a violation. |
| 4d4d730 | 96 and 202 | Current | 60 each | 897 | 4,695,406 | Passed |
| 4d4d730 | 64 | Mixed | 24 to 32 of 60 | 125 or more | | Unknown: its virtual machine was lost, in the same minutes as one that ran no soak |
| 4d4d730 | 64 again | Mixed | 40 | 209 | 1,631,903 | Passed, at 25, 28, 34 and 39 MB by quarter |
| 4d4d730, secure, with `mallinfo2` | 301, and 301 with `authentication_timeout = "1h"` | Mixed | 40 each | 341 | 3,002,166 | Passed |
| 4d4d730, separate machines | | Mixed | 31 | | 1,280,334 | Passed |

Runs under 60 minutes have the wider memory limit. Two runs ended one stuck permit each, both for a node that was partitioned
during its roll. In seed 95 the logs show defect 12, under a 1.2.0 control primary. The other was the second `mallinfo2` run, in a
rollback to 1.0.0; its node logs were not kept.

### Memory of release 1.2.3

We set the limit of 3 MiB from runs of at most 12 minutes, and that guess about what flat looks like was wrong. Seeds 1 and 201
stepped up by 7 to 9 MB at minute 42, and seed 95 by 6 MB at minute 51. The limit and the sampling stay as they are, so those runs
count as failed.

The soak samples just after `cluster verify`. We also sampled every second from minute 34. These are five-minute medians.

| Seed | Anonymous memory, MB |
|---|---|
| 1 | 22.4, 22.8, 23.5, 24.8, 25.1 |
| 95 | 22.2, 22.6, 20.4, 23.3, 21.9 |
| 201 | 22.7, 23.0, 24.5, 25.1, 25.3 |
| 301, secure | 32.9, 32.3, 33.2, 32.1, 32.8 |
| 96 | 23.5, 23.7, 24.4, 23.9, 25.7 |
| 202 | 24.1, 25.8, 24.5, 24.9, 25.9 |

Most of the step is therefore transient. On an idle cluster of five nodes, a verification takes two more huge pages once the
partitions exceed the 16 MiB that are read through the page cache.

| Size of each of two partitions, MiB | 7 | 14 | 21 | 28 |
|---|---|---|---|---|
| Before `cluster verify`, MB | 13.2 | 13.1 | 13.3 | 13.1 |
| Just after it, MB | 20.1 | 18.4 | 24.5 | 22.4 |

Size alone does not explain the soak: the 40-minute run of seed 64 stepped up at about minute 25, and the two runs without older
releases have no late step. Sealed segments are also read directly, and only the second half of a mixed run changes the layout,
which seals them. That fits all of these runs, but we did not isolate it.

TLS showed no leak on the heap. In the first secure run with `mallinfo2`, the ten-minute means of allocated memory were
7.7, 9.0 and 8.7 MB, and in the second 7.5, 8.7, 8.3 and 8.2 MB. Free memory in the second's arenas rose from 6.7 to 10.4 MB.

### Release 1.2.4

Its candidate (79e6401) sets glibc's heap thresholds and gives every direct read a huge page. It had three soaks of 25 minutes,
and no run of an hour or on separate machines. All passed under the wider limit, but both mixed runs grew by more than 3 MiB.

| Seed | Releases | Rounds | Acknowledged | Median memory by quarter, MB |
|---|---|---|---|---|
| 201 | Mixed, without 1.2.3 | 125 | 1,053,063 | 29, 29, 31, 36 |
| 301, secure | Mixed, without 1.2.3 | 114 | 954,110 | 33, 39, 43, 47 |
| 96 | Current | 177 | 828,021 | 27, 36, 34, 36 |
