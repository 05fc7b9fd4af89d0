# Where the time of the main job goes, with permits by waves

## The questions

[The first run](where-the-time-goes.md) predates one flush, reads without a barrier, the new verdict on slow nodes and permits by waves. On one machine, a roll of
426 nodes now takes a quarter of its time, but there a round trip is free and no machine is slower than another. Open:

1. Is the wait for a permit still most of a roll on separate machines, and does the faster roll raise the appends' p99.9?
2. Does the verdict on slow nodes still flap on hosts of different speeds?
3. Do machines now compute, send, write or wait, and which ones finish last?

All three depend on the fleet's size, so the run needs its 600 servers, or as many as are available.
