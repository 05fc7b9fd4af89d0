# Bug 481: one unavailable source partition stops the commits of all topics of a mirror

- **Found by** a reading of the code, and reproduced by the test.
- **Symptom:** after a node with the only replica of one partition was killed, a following mirror copied no commit of its other topic in 45 s.
- **Cause:** only a failed session suspended a topic, and a failed comparison does not end the session.
- **Fix:** a failed comparison suspends the unavailable topics within the session. Ending it would have stopped their available partitions too.
- **Test:** `tests/process/mirror/test_failed_partition_pauses_commits.py`.
- **Cost:** a failed comparison probes each topic, and the topic's return starts a new session. Its own commits and settings still wait.
- **Second fix:** an independent test promoted a suspended topic. Its copiers, which run until the session ends, added it to the status again, and its
  end offset stayed in `lag` until a restart. Reports now omit each removed topic.
