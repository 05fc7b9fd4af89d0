# Bug 260: a group of five with one member down compared no digests

The `rollback` tester found it: a defective build reached all four running members, and `digest_mismatches` stayed empty.

## Cause

`propose_due_digest` waited until all members had caught up, and `is_comparing_digests` held up no permit for such a group. Restart permits need only a majority.

## Fix

While the members' builds differ, the primary compares digests whenever more than a majority has caught up, which is when a roll can continue. It reports a mismatch as before,
so a control primary of any release stops the roll. A match of the running members leaves the state `kPending`. `kMatched` would let a finalize pass, and would clear a mismatch of the absent member.

During such a comparison the primary reports `kPendingInSync`, for which a permit waits. `encode_message` replaces it with `kPending` below format 7.

## What remains

Below format 7 the comparison starts when the upgraded member has caught up, but the next permit does not wait for it. Those formats have only the three states: `kMatched` is unsafe, as above,
`kMismatched` reports a defect, and a permit that waited for `kPending` would wait until the member returns. A primary of an earlier release still compares nothing.

After a rollback the builds are equal, so the mismatch is repaired and cleared only once the absent member has returned or is replaced.

## Test

`tests/process/upgrades/test_absent_member_stops_digests.py` and `Permits.WaitForTheDigestsOfFourMembersOfFive`.

## Cost

One enumerator in format 7. During a roll, a group of five also computes digests while one of its members restarts.
