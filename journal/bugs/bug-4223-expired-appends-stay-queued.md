# Bug 4223: expired appends stayed in the primary's queue

- **Found by:** an independent test.
- **Symptom:** On disks slower than the producers, no append was acknowledged after the first timeout, and the primary grew by gigabytes.
- **Cause:** The route failed a request at its timeout, which freed its input budget for the retry. The primary kept its copy, and stored it. Each new request waited behind more
  than a timeout of such copies.
- **Fix:** [Withdrawals](../design/withdrawn-requests.md).
- **Tests:** `SlowPrimary.*` in `router_test.cpp`.
- **Cost:** An admitted request can be answered up to `request_hold_timeout` after its own timeout. A request that has waited for 250 ms costs four `poll` calls a second for its connection.
- **Remains:** A primary of 1.6.0 ignores withdrawals. A primary's queue is bounded by the input budgets of the event loops that send to it, not by a limit of its own.
  ListOffsets still waits in that queue, for up to three quarters of the producers' timeout.
