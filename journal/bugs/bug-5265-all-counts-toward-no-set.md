# Bug 5265: at format 9, ALL does not count toward the set of another right

- **Status:** open.
- **Found by:** an independent test of the fix of bug 3204.
- **Symptom:** beside ALL on topic `*` and group `*`, CREATE, ALTER and ALTER_CONFIGS on the cluster are refused. So is DELETE on a topic beside ALL on it. 1.6.0 accepts both.
- **Cause:** CreateAcls keeps ALL unexpanded, so `select_grant` finds its parts missing.
- **Not tried:** counting ALL as its parts. That stores an `administer` that outlives the removal of ALL, so that removal would have to be refused as at format 8.
- **Test:** `UserAdmin.AllCountsTowardTheSetOfARight` is the expected failure.
