# Bug 480: five simulator seeds do not recover

- **Found by** the simulator, in seeds 1,000,000 to 1,199,999 at `78700264`. A seed replays only on that code.
- **Symptoms:**

| Seed | After the faults have ended |
|---|---|
| 1055371 | A Fetch of a retained offset returns `KAFKA_STORAGE_ERROR` |
| 1070099 | An append gets `NOT_LEADER_OR_FOLLOWER` |
| 1077247 | The cluster does not become healthy |
| 1081112 | A group member cannot commit |
| 1151796 | A build that lacks format 1 refuses a `boot-positions.frame` of that format, after the finalize |

- **Cause:** Not analyzed.
- **Fix and test:** None yet.
