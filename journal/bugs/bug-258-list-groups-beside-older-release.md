# Bug 258: ListGroups omits or repeats groups beside nodes of 1.4.0

- **Found by** a reading of the code, which suspected only the repetition. The test showed both.
- **Symptom:** with a drained node, 5 of 12 groups were listed twice if it ran 1.5.0 beside 1.4.0, and omitted without an error in the opposite case.
- **Cause:** since [bug 227](bug-227-list-groups-after-pause.md), a partition's first replica lists its groups. In 1.4.0 its leader does.
- **Fix:** the leader lists them if either of the two runs an earlier release.
- **Test:** `tests/process/consumers/test_list_groups_during_roll.py`.
- **Cost:** such a partition has the behavior of 1.4.0: a handover between two answers can omit or repeat its groups. The repetition just after a node
  has returned remains, as bug 227 explains.
