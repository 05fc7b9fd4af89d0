# Bug 4992: clients are sent away from a majority that is cut off from the control group

Open. Release 1.5.0 has it too.

- **Found by** the independent check of the promises, in an attempt to break the fix of bug 4451 with five nodes.
- **Symptom:** Two nodes were cut off from the other three, and clients reached all five. One of six partitions had two replicas on the small side.
  Idempotent producers of librdkafka and Java stalled on it for the whole 40 s, in both of two splits, and so did some of the consumers. No record was lost.
- **Two failed links suffice** if the third replica is the control primary. In that run, two partitions stalled for the whole 127 s, and 121 records of a Java producer expired.
- **Cause:** The control group reports both nodes as down. Metadata from its side then omits them, and `choose_substitute_leader` names the third replica, which
  reaches no primary. An append that is sent to the small side succeeds.
- **Possible fix:** List and name a replica that is reported as down, if the others are no majority and it has refused no connection. If it is really down, the partition is unavailable anyway.
- **Test:** `tests/process/membership/test_majority_without_control_group.py`.
