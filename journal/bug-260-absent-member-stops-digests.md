# Bug 260 (open): a group of five with one member down compares no digests

- **Found by** the `rollback` tester.
- **Symptom:** a defective build reaches all four running members, and `digest_mismatches` stays empty. Complete groups on the same nodes still stop the roll if they diverge too.
- **Cause:** `propose_due_digest` waits until all members have caught up, and `is_comparing_digests` holds up no permit for such a group.
- **Not fixed:** there was no time for an attempt. A comparison of the running members must end the wait for a permit, but not that of a finalize, so it needs a further
  `DigestState` that older control primaries can read. Replace or start a missing member before a roll.
- **Test:** `test_260_absent_member_stops_digests.py`, an expected failure.
