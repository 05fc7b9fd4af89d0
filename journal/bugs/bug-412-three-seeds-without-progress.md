# Bug 412: three simulator seeds made no progress

- **Found by** the simulator, at `23166bb`.
- **Seeds 7069860 and 7066341** are [bug 441](bug-441-returning-disk-shard-count.md).
- **Seed 7174734** was a fault of the simulator. A group waited for `attest-disk`, as documented. The simulated operator read the waiting
  node's disk with an old build that was installed but had not booted, saw no replica, and did not attest.
- **Fix:** An inspection uses the build of the last boot ([bug 480](bug-480-stalled-seeds.md)).
- **Test:** The seed fails at `23166bb`, and passes there with only that line changed. The wait itself is bug 413, which remains.
