# Bug 210: a node with old metadata calls an existing topic unknown

- **Found by** an earlier check, and reproduced by an independent test.
- **Symptom:** A node that was cut off answered Produce, Fetch, ListOffsets, OffsetCommit and admin requests with
  `UNKNOWN_TOPIC_OR_PARTITION`.
- **Cause:** Only Metadata and OffsetFetch asked whether the metadata was current.
- **Fix:** `TopicAccess::deny_existence`, through which each lookup of a topic or partition passes, gives the retriable error of
  the request instead.
- **Second fix:** Produce and Fetch still trusted the metadata during the 2 s in which a node has not noticed that it is cut off.
  Both now ask the control group before they call a topic or partition unknown. Produce refuses the batch at once, so that no
  later one overtakes it, and only its error code waits.
- **Test:** `tests/process/topics/test_existing_topic_unknown.py`.
- **Cost:** A round trip to the control group for a request that names an unknown partition, shared by all of a shard's requests.
  Just after the node is cut off, that delays the other partitions of a Fetch by up to 1 s.
