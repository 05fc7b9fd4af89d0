# Bug 5601: a refused join left files in an empty directory

- **Found by** the port of `test_wrong_builds.py` to 1.5.0, and in one of two starts by hand.
- **Symptom:** after `event=node_refused`, the directory held `peer-generations.frame`, sometimes with the marker `formatting`. With the marker it still counted as empty. Without it, the next build refused the directory for its missing node record, which failed a test that runs 1.5.0.
- **Cause:** the node erased the directory that it had just formatted while the first write of that file was pending on another thread.
- **Fix:** it releases its storage first, which waits for that write.
- **Test:** `test_this_build_leaves_nothing_after_a_refused_join` repeats the start 20 times. The simulated disk erases in one step, and cannot show the overlap.
- **The file that 1.5.0 leaves:** a user meets it after starting a new node of 1.5.0 against a cluster in format 8. A directory with only that file now counts as empty. It has no record and no vote, and the refusal's advice was to empty it, so nothing is lost. Any other file of a node still causes the refusal: a rule for every `.frame` file was rejected, because a metadata file can be the last copy. Changing only the test would have left the user's case.
