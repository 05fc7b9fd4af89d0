# Bug 110: a node without peer-generations.frame accepted the original of a cloned disk

It was a documented restriction. The regression test shows it on real processes: an offset that the clone had acknowledged is used
again.

## Cause

A missing or damaged file counted as empty, and the node's replicas stayed fresh.

## Fix

A commit in a group with peers implies that the file was written. A boot that finds such a commit and no file discards its proofs.
Below format 4 a disk that 1.2.4 has written looks the same, and was at first trusted; an attestation then reused the offset in 20 of 20 runs.
Such a disk now counts as having lost the file too. Only a takeover from that release is exempt, and it writes an empty file.

That first fix was incomplete. An attestation made the node fresh again, and so did members that knew the clone but never said so.

The node now rebuilds the file. It holds the frames of each peer until it has merged that peer's file into its own. A replica becomes
fresh after reports from a majority that does not count itself, and such a majority has stored the clone, so the two share a third node.
An attestation is refused until each group has that many merged members. The file records the loss and the merged nodes under node ID 0,
which older releases preserve, so a restart forgets neither.

A peer that runs a release before 1.5.0 cannot report its file. It is heard without that, and does not count toward an attestation.
One of five members then became fresh without learning of the clone, and the test reused an offset beside 1.4.0. In a group that needs fewer reports than those of all other
members, a replica that is not fresh now ignores such peers until a majority of the members is merged. The other four continue a roll, which ends the wait, unless one of them is out too ([bug 4005](bug-4005-roll-beside-lost-generations.md)).

## What remains

That rule applies from format 4. Below it, a stop and start of a release before 1.3.0 looks like the loss, so two members of five could be out of the group
in an ordinary roll, and no further restart would be permitted. The test has an expected failure at format 3.

## Test

`tests/process/restore/test_original_of_clone_without_generations.py`.

## Cost

Such a boot counts as a reboot, and the first contact with each peer takes one more request and one more write. Beside a member of three
that never returns, the node cannot be attested, and needs one boot with `cold_start_quorum = "majority"`. The same holds after a release before 1.3.0 is stopped and
this one started, and once for a node that has only ever heard such releases. Beside 1.3.0 or 1.4.0, a member of five that has lost the file is absent from its group until three others run 1.5.0.

## A first boot beside old releases

An independent test started an empty node beside 1.2.4 peers. They cause no write of the file, so its next restart counted as a loss. Every boot below format 4 now writes a missing
file. The test is `test_node_that_started_empty_beside_an_old_release_restarts`.
