# The settings barrier

**Problem.** In 1.6.0 a primary could expire and compact for `session_timeout` after its last message from the control primary. That lease can begin before a change of settings, and
before the appends that follow the change (bug 1208). It can also come from a control group that was restored from a backup (bug 1209).

**Rule.** A record is removed only by a setting that its authority confirmed after the record was appended. Appends need no control quorum.

## Options for the order of append and confirmation

| Option | Why not |
|---|---|
| `topic alter` waits until every member has the change or its lease has ended | It protects nobody whose client did not wait, adds up to 2 s to a change beside any dead node, rests on clocks, and does nothing for a restore |
| Remove only records that are older than the lease | It also rests on clocks: a paused process receives old keepalives late |
| **Select the records, then ask the control primary, then remove the selection** | Chosen. It needs no clock, and no format, because `cluster.sync_metadata` exists in 1.5.0 and 1.6.0 |

The lease stays as a further condition. It keeps a node without a session from asking at all, and stops a long pass.

- **Polling, not callbacks.** `start_settings_barrier` returns a number, and `poll_settings_barrier` compares it. A waiting replica has no state in the shard, a cancelled one needs
  no cleanup, and a replica without a due removal does nothing.
- **One call for a node,** at most every `node_count` ms, so the control primary gets at most 1,000 a second. Concurrent calls share one barrier entry of the control group.
- **One barrier for a pass, not for each of its commands.** All records of the pass precede the barrier, and so does the time by which it judges tombstones and lag.
- **The barrier precedes the compaction permit.** Otherwise 10,000 partitions would wait for their round trips one after the other. The cost: a pass that waits long for its permit omits the records of that wait.
- **The call waits only for the topics of the confirmed version.** A full disk can block the write of another change, and only a removal frees space. The first plan, `Agent::call_admin`, waits for the whole version.

## Options for a restored control group

| Option | Why not |
|---|---|
| Lead for `session_timeout` before the first removal | A node whose link to the control nodes is down never reports its newer metadata |
| The control primary lists the members that have registered with it | After a control failover, one failed link would pause the retention of intact groups for as long as it lasts. 1.6.0 would not send the list |
| Compare metadata versions with the members | A restored group starts a new branch, whose versions soon pass those that it lost |
| **Ask each member's node for its branch and version** | Chosen. `ClusterMetadata::includes_version` decides, and an answer holds until the branch changes |

A node of 1.5.0 or 1.6.0 tells only its version. Its answer counts for a barrier that starts `session_timeout` later, by when it has had the time to register.

**What remains.** If no member that the primary reaches has ever received the lost change, nothing in the group can know of it until another node registers.

## Cost

Retention removes records one tick (200 ms) later. A pass starts 5 to 10 ms later in a small cluster, and up to about `node_count` ms later in a large one. These follow from the timers, and were not measured.
The append and fetch paths are unchanged.
