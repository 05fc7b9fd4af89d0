# Bug 405: a decommission without `--force` puts majorities in one rack

- **Found by** an independent test.
- **Symptom:** Node 3 was decommissioned while the other node of its rack restarted. Then 7 of 13 groups had two of three replicas
  in one rack.
- **Cause:** The check counted the down node's rack, but the repair did not use that node.
- **Fix:** A decommission or a change of the replica count waits for a down or full node that would spread the group over more
  racks. The rebuild of a failed node does not wait.
- **Test:** `tests/process/membership/test_decommission_rack_diversity.py`.
- **Cost:** The wait lasts until that node is usable, or has been down for `rereplication_delay`. `node decommission --force`
  skips it.

An independent test found that `--force` also forced the waiting decommissions of other nodes. It now applies to the groups of its own nodes
(`tests/process/membership/test_force_of_other_decommission.py`).
