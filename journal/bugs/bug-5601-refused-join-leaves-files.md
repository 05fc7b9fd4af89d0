# Bug 5601: a refused join left files in an empty directory

- **Found by** the port of `test_wrong_builds.py` to 1.5.0, and in one of two starts by hand.
- **Symptom:** after `event=node_refused`, the directory held `peer-generations.frame`, sometimes with the marker `formatting`. It still counted as empty.
- **Cause:** the node erased the directory that it had just formatted while the first write of that file was pending on another thread.
- **Fix:** it releases its storage first, which waits for that write.
- **Test:** `test_this_build_leaves_nothing_after_a_refused_join` repeats the start 20 times. The simulated disk erases in one step, and cannot show the overlap.
