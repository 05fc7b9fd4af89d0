# Bug 130: recover-metadata deleted a live topic, or aborted the control primary

An independent test found it, with a backup that was taken while the topic was deleted.

## Cause

The merge replaced the topics, but not the timers of their deletions. A stale timer then committed an empty deletion, or looked up
a topic that was gone. The merge also removed a topic at once if either history had purged it.

## Fix

The merge resets the timers, which the next tick rebuilds as after a failover. `merge_topics` decides each topic from both
histories: it stays live if the copy descends from its deletion, and otherwise gets the longer time to undo, which is a whole
`topic_purge_delay` if one history had it live. The command prints its changes, and refuses a copy that the control group already
has.

My first version brought back every topic that only one history had purged. One whose members had all deleted it then stayed
without a primary. It now needs a member that follows the other history.

An independent test found that a partition which both histories added keeps only one group, with no word. The command now names
the other group's nodes, from which salvage copies its records. Bugs 114 and 248 continue this.

## Test

`tests/process/restore/test_recover_metadata_deletions.py`.

## Cost

Such a topic keeps its space for `topic_purge_delay`. The merge restarts the countdown of each deletion from its last commit, up
to 10 minutes earlier. A control primary of 1.4.0 merges as before.
