# What the simulator checks, and how it aims its faults

## Problem

The first version chose faults uniformly. It found three stalls in its first 5,000 seeds and one
exhaustive run, and then nothing in 25,000 more. Its probes showed why that proved little: no seed had
reached the view change that needs every member.

## What helped

| Change | Effect |
|---|---|
| Check each vote against what its sender acknowledged, instead of waiting for a client to see a loss | With the next row, found that a disk rolled back to before a replica existed founded it again and voted with an empty log, despite the strict quorum. |
| Damage the only running node that holds the last commits | See above. |
| Garble the WAL write in flight on every node at once | The all-member view change went from 0 of 25,000 seeds to 666 of 15,000. |
| Simulate a second format version with the same schemas | Found an old build that was never refused on an empty disk, and an abort when a rollback raced with finalize. |
| Retarget a move while links are blocked, and check that no member is ever deleted | A learner was deleted on a timer after it had become a member. One seed in more than 100,000 had shown it, and only because a wipe then cost the majority. It now shows in 2 of 8,000. |

Two earlier attempts to reproduce the last bug, with disk stalls between the two moves, passed 6,000
and 8,000 seeds. The learner has to miss the commit for longer than its removal delay.

## Wrong expectations of the simulator

- A strict quorum never replaces a lost member. That is its cost, so the simulated operator lowers it.
- A transfer of 512 bytes a round trip cannot catch up with 200 records a second.
- A restored disk cannot respect a view that no other disk had stored.

## Cost

A seed takes 20 to 45 ms of one core on a loaded machine. Slowing each producer after 25 batches in
nine seeds of ten, together with replacing a `std::ranges::copy` that took 12% of the profile, cut the
time of the uniform version from about 39 to 23 ms.
