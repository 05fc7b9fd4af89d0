# Where the time of the main job goes at full size

## The questions

No release since 1.2.0 has run on 600 separate machines, and [the last run](where-the-time-goes-2.md) had 426 and a development build. On one machine a round trip is free,
all nodes learn a new leader at almost the same time, and no machine is slower than another. Open:

1. Do the roll from 1.6.0, its rollback and the new format keep every record of the brief's 600 nodes?
2. Does a consumer still stall twice as long as a producer? One cause shows on one machine, but the delay of the metadata behind it grows with the node count.
3. Is the p99.9 of an unpaced roll still above twice the steady one, and what do its machines wait for?
4. Which latencies lie behind the verdicts on slow nodes, and how many verdicts are repetitions?

All four depend on the fleet's size. A rehearsal on 12 servers checks the scripts and times their stages.
