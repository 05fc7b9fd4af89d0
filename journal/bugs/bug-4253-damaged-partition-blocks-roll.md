# Bug 4253: a cluster that 1201 has damaged gets no restart permits from 1.6.0

- **Found by** an independent test: after two members had restarted on 1.6.0, the roll to the fix stopped at the first of them.
- **Cause, by reading:** 1.6.0 lists the overlapped file as missing and as obsolete, so its repair never ends and never counts as failed.
- **No fix is possible** in later code, because the members that report it run 1.6.0. A stop and a start with the new binary needs no permit and worked. The changelog has that step.
