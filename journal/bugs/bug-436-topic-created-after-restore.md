# Bug 436: a topic created just after confirm-restore never had a primary

An independent test found it, with a `topic create` that was retrying during the restore.

## Cause

The control primary derived the founders from the DiskIds in the backup, before the restored nodes had registered their new ones.
Each node then created a learner.

## Fix

A placement is refused as `unavailable` while a group's majority depends on nodes that this primary has neither heard nor declared
down. Placement on nodes that are down is unchanged.

## Test

`tests/process/topics/test_topic_created_after_restore.py`.

## Cost

After a control failover, the creation of a topic can wait for up to `session_timeout`.
