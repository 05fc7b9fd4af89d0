# Bug 265: the mirror omitted a group whose ID contains U+0000

- **Found by** an independent test.
- **Symptom:** the target got no commit of that group, and the mirror exited with 0. So it did for an ID that is not UTF-8.
- **Cause:** librdkafka returns group IDs as C strings, so the mirror asked for the part before that character. A vrlog source lists an invalid ID with U+FFFD.
- **Fix:** [vrlog's own client reads the groups](../design/mirror-completeness.md). A listed ID with U+FFFD that names no group is reported.
- **Test:** `tests/process/mirror/test_mirror_groups.py`.
