# Bug 244: `cluster verify` passed an empty learner and skipped restorable topics

**Found by** an independent test. It said "All replicas are identical" for a partition whose only member was wiped, and with unreadable
records in a deleted topic that could still be restored.

**Cause.** `compare_states` ignored the identity in each reply, and `verify_cluster` skipped every deleted topic.

**Fix.** A reply must come from a member of the assignment. Only purged topics are skipped.

**Test.** `tests/process/membership/test_verify_omissions.py`.

**Cost.** `cluster verify` fails until a refilled replica has replaced its member, and reads deleted topics.
