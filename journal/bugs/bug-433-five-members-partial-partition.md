# Bug 433: a group of five started no view although one member reached a majority

- **Found by** an independent test.
- **Symptom:** Two members were down, and two others could not reach each other. No view started, and the status called the disks of those two possible old copies.
- **Cause:** A vote counts toward 3 of 5 only after its sender has seen a member other than the primary in the view. Without a link to one, the
  voter lowered the vote's scope, which the status took for a missing proof.
- **Tried, and undone:** In 2078fe8 the primary told a voter that another member had the view. That lost acknowledged records: a primary that
  had never heard a cloned disk relayed its original as an observer, to a voter that knew the clone and refused the original's frames.
  `test_member_of_five_learns_of_the_clone_from_its_peers` found it. A relay would have to name the observer's disk generation.
- **Fixed:** the status. A peer that has had the full vote scope since its boot is fresh, so its lower scope is put down to the missing link. A member that
  first hears such a peer during the view change still names its disk, because the heartbeat carries no cause.
- **Test:** `tests/scenarios/partial_partition_test.cpp`. The missing view is an expected failure.
