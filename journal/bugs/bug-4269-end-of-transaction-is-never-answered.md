# Bug 4269: a stopping node never answers an EndTxn

Open.

- **Found by** `vrlog-simulator --seed 1845` on commit `2f119ece`. Later commits changed that seed's history, and it passes without a fix.
- **Symptom:** node 3 stops gracefully as node 2 is wiped. It releases its storage and exports its connections. Two waiting requests of transactions are answered after 5 s, but one EndTxn stays unanswered for the
  remaining 90 s. The simulated node waits for it without a timeout, so it never restarts, and the cluster makes no progress.
- **Effect on a real node,** from the code: a stop waits 5 s for its connections, and a takeover 25 s. It then closes that connection. This was not shown on real processes.
- **Cause:** not traced beyond that request. Whether the route or the coordinator holds it is unknown.
- **Tried:** a timeout of 5 s in the simulated stop, as in a real one (`7b010045`). A review found that it would hide such requests, so it was removed again.
- **Test:** None yet.
