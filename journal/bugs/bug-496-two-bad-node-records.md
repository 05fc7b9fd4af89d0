# Bug 496: two bad copies of the node record stopped every boot

- **Found by** an independent test. The fix of [bug 238](bug-238-read-error-refuses-boot.md) caused it, and no release had it.
- **Symptom:** `node-2` and `node-3` are unreadable, and the other two copies are intact. Every boot exited with `slot=1 has no two readable copies`.
- **Cause:** Each of the block's eight slots needed a pair if unreadable copies could form one. The node table only ever writes slot 0.
- **Fix:** The boot requires that only of slot 0, and then rewrites the bad copies.
- **Cost:** None.
- **Test:** `tests/process/damage/test_two_bad_node_records.py`.
