# Bug 2651: the cluster was healthy although no member could read some records

- **Symptom:** After all members had lost a range file, `cluster status` was healthy. Lost segments did the same.
- **Cause:** [Bug 164](bug-164-health-ignores-damage.md) made such damage count for nothing, so that it blocks no roll.
- **Fix:** From format 8, the primary reports its first lost offset. The status is then not healthy and names it, while the members stay in sync and restarts stay safe.
- **Rejected:** A replica problem or a degraded group, which both stop every roll until retention has passed the range.
- **Tests:** `Compaction.ReportsARangeThatEveryMemberHasLost`, `test_lost_records_block_no_roll`.
