# Bug 138: a decommission removes every member of a group whose move was not reported

- **Found by** an independent test.
- **Symptom:** a move from [1,2,3] to [4,5,6] committed while those nodes were cut off from the control group, and they
  acknowledged records. The move back and their decommission both completed at once, and their disks were then refused.
- **Cause:** only the new primary reports a membership. `ClusterView::change_targets` remembered an abandoned move only for a
  group of one member, so the assignment forgot that 4 to 6 might be the members.
- **Fix:** `has_abandoned_move` is set whenever a target that is no member is dropped. The existing rules for that flag then
  apply: the group opens a new epoch, and no node that is down is retired before the report. `partition.move` is incomplete until
  then too. Storing the dropped nodes would delay fewer decommissions, but needs a new format.
- **Elsewhere:** a deleted topic with such a group counts as stopped only once every node has applied the deletion.
- **Test:** `tests/process/membership/test_unreported_move.py`.
- **Cost:** a cancelled move takes one more epoch. The decommission of any node that is down waits for every group with the flag,
  until that group has a new membership, is sealed or is purged. A control primary of 1.4.0 does not set the flag.
