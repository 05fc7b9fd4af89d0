# Bug 522: a change of format could complete beside a file of the other format

- **Found by** the simulator, with seed 300500 at 6688333.
- **Symptom:** After a completed finalize, a build that had dropped the old format refused `boot-positions.frame`.
- **Cause:** That file, from the fix of bug 127, is never rewritten. A node removes it with a heartbeat after its registration,
  and could report its conversion earlier.
- **Fix:** A node reports no conversion until the removal is durable.
- **Test:** None of its own. The seed passes at that commit with only this fix. A process test with slow heartbeats passed without
  the fix too, so it was not kept.
- **Cost:** A change of format can wait for one more heartbeat of such a node.
