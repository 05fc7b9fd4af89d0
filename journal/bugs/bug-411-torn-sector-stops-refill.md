# Bug 411: a torn sector beside a refill stopped the group

**Found by** the simulator, in seeds 134361, 138384 and six more; an independent test traced them. One member was being refilled, another
lost power, and no view ever started.

**Cause.** A torn sector could not be told from damage, so it made the head of every group in the shard unknown. The view change then needed
the member that no longer existed.

**Fix.** The [end file](bug-111-damaged-last-writes.md) proves that a torn write was never acknowledged, so the head stays known.

**Tests.** `WalDamageTest.TornWriteOfEitherFileLeavesTheHeadKnown`. `CrashTest.*` now allows no damage report after any tear.

**Cost.** That of bug 111.
