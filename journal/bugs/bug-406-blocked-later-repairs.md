# Bug 406: one range without a reachable copy blocked all later repairs

**Found by** an independent test. A Fetch failed for 30 s, although a running backup had the records.

**Cause.** `RecordRepair` always took the first damaged range.

**Fix.** Once every peer and the parity have failed for a range, it goes on to the next. It waits only after the last one.

**Test.** `tests/process/damage/test_blocked_later_repairs.py`.

**Cost.** None. Adjacent damaged ranges count as one, so the second still waits for the first.
