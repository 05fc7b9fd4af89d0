# Bug 260: a group of five with one member down compared no digests

An independent test found it: a defective build reached all four running members, and `digest_mismatches` stayed empty.

## Cause

`propose_due_digest` waited until all members had caught up, and `is_comparing_digests` held up no permit for such a group. Restart permits need only a majority.

## Fix

While the members' builds differ, the primary compares digests whenever more than a majority has caught up, which is when a roll can continue. It reports a mismatch as before,
so a control primary of any release stops the roll. A match of the running members leaves the state `kPending`. `kMatched` would let a finalize pass, and would clear a mismatch of the absent member.

During such a comparison the primary reports `kPendingInSync`, for which a permit waits. `encode_message` replaces it with `kPending` below format 7.

## Below format 7

At first the comparison started there too, but the next permit did not wait for it. Those formats have only the three states: `kMatched` is unsafe, as above,
`kMismatched` reports a defect, and a permit that waited for `kPending` would wait until the member returns.

Since the [support window](../design/support-window.md), every peer reads format 7. `Transport` therefore sends a message that holds `kPendingInSync` in that version,
whatever the level. Reports are not stored. A reserved key of `replica_problems` would have worked too, but is typed state in a string, and 1.5.0 would ignore it.
`GroupOfFiveWithoutOneMember` in `tests/scenarios/roll_test.cpp` failed at formats 1 and 6 before this change.

## What remains

After a rollback the builds are equal, so the mismatch is repaired and cleared only once the absent member has returned or is replaced.

## Test

`tests/process/upgrades/test_absent_member_stops_digests.py` and `Permits.WaitForTheDigestsOfFourMembersOfFive`.

## Cost

One enumerator in format 7. During a roll, a group of five also computes digests while one of its members restarts.
