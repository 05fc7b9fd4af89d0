# Bug 425: a node that was down during a revert to format 3 aborts every control primary

- **Found by** an independent test.
- **Symptom:** when the node started, one control primary after the other ended with `format version=3 cannot hold
  min_leader_epoch`.
- **Cause:** the revert's own delta held copies of the topics with that field. A node that lacked only this delta was sent it at
  format 3.
- **Fix:** `clear_newer_fields` runs on each delta before it is proposed, and again before it enters the history, since an older
  primary may have proposed it.
- **Test:** `tests/process/upgrades/test_node_down_during_revert.py`.
- **Cost:** none. Applying the delta already cleared the field.
