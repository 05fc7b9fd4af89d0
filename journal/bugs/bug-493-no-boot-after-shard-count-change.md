# Bug 493: the simulator skipped the fallbacks of a changed `shard_count`

- **Found by** the simulator, in seeds 6116564, 6180173, 5111588 and 5083593 at `a61dc20e`.
- **Symptom:** A check reported that a boot could apply neither its shard count nor a fallback. In three seeds the reason was `this build lacks format version 5`, and in
  the last one a lack of space.
- **Cause:** It was the simulator's. `NodeRuntime` tries the configured count and then every fallback in one process. The simulator takes one boot for each, and counts them.
  A new change of the count replaced the chosen fallback before a boot had completed with it, but kept the counter. After two such changes, no fallback was left to try.
- **Fix:** A change of the count resets the counter. The check still fails if every fallback of one configured count fails, and the faults are the same. The product is unchanged.
- **Test:** The four seeds failed without this change, and pass with it.
