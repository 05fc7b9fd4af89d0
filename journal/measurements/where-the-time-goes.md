# Where the time of the main job goes

## The questions

On one machine, 600 nodes share 32 cores and one disk, and a round trip is free. Such a run leaves these open:

1. Did the remedies of [large-clusters.md](../design/large-clusters.md) remove the roll's tail on 600 machines? It was last measured
   on 1.2.0, with a p99.9 of 533 ms and a stall of 819 ms, and the remedies apply only from 128 nodes.
2. In a roll of the whole fleet, do machines compute, send, write or wait, and which ones finish last?
3. Does the roll stay quiet at the peak of 4.5 million appends a second, and where does the fleet saturate?

All three concern the reference fleet's size, so the run needs its 600 servers. A rehearsal on 12 checks the scripts.
