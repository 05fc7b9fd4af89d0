# Bug 1226: the mirror reported a divergence, and later joined the two histories

- **Found by** an independent test of 1.6.0.
- **Symptom:** After a restore of the source, one run said `has diverged`. Once the source had grown and compacted, the next exited with 0 and lacked 90 of 120 keys.
- **Cause:** An absent last record passed in a compacted topic, the topic ID was unchanged, and the divergence was not stored.
- **Fix:** The leader epoch is stored before the appends that it covers, and a divergence is stored beside it. Without epochs, the keys of both sides are compared. See [the design](../design/mirror-true-copy.md).
- **Cost:** At each change of the source's leader, one commit in the target, and the last fetch of that partition is repeated.
- **Test:** the tests of `test_mirror_truncated_source.py` with this number. Against Kafka 4.4.0, an unclean election whose offset was then compacted gave `has diverged`.
