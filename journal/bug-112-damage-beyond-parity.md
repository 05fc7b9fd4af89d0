# Bug 112: different damage on each replica loses a whole block

**Partly fixed.** The [journal of the parity](block-parity.md) names it. The `disks` tester lost 200 records with two flipped bits on each node.

**Cause.** The decoder assumed one burst.

**Fix.** The syndrome shows the damaged columns of each burst, and only their rows are unknown. `correct_scattered_bursts` tries each run of
columns in each row; the locator filters the attempts, and the block's checksum decides. The stored bytes are unchanged, so it covers existing segments.
The work is bounded, at about three damaged words or two sectors in a block of 256 KiB, and more in a smaller one.

**What remains.** A block is lost if *every* replica has a burst longer than the parity, bursts in the same columns, or more bursts than that bound.
Combining the peers' damaged bytes was not tried. It needs a new message, and works only where replicas have equal blocks, which
each replica now cuts by the timing of its own writes. A complete fix needs a layout with replicated block boundaries or smaller units.

**Tests.** `test_112_damage_beyond_parity.py` has a passing test and an expected failure. `Block.CorrectsThreeFlipsOrTwoSectorsInDifferentColumns`.

**Cost.** CPU time in the background, for blocks that the single-burst decoder rejects.
