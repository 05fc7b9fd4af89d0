# Bug 414: many topic changes cause thousands of view changes

- **Found by** librdkafka's test 0045, on an unoptimized build.
- **Symptom:** 43,000 view changes in 40 s, beside a node that was drained as slow.
- **Reproduction:** Three nodes with one shard each and 1,300 partitions, on a busy machine. librdkafka creates and deletes 100 topics at a time for 40 s.
- **Cause:** Only the control primary does the work of a change, so its timer is later than its peers'. The exemption for a saturated node counts only bytes, so it was
  drained for its processor. The work moved to the next control primary, which could be drained in turn, and each took its primaries back after 10 s.
- **Fix:** No suspicion counts against a control primary that has made 10 changes in 2 s while its timer is late.

| `view_change_started` in all logs, one run each | Before | After |
|---|---|---|
| Not pinned, two runs | 12,513 and 5,103 | Not run |
| All nodes on two cores | 8,328 | 0 |
| On one core, with four busy loops | 6,957 | 0 |

- **Test:** `SlowNode.LoadedControlPrimaryIsNotSlow`. A process test would depend on the machine's other load, which can make any node slow.
- **Cost:** A control primary whose processor really is slow keeps leading until the changes pause.
- **Not repeated:** The original run, with an unoptimized build and before the fixes of bugs 429 and 430.
