# Bug 4249: one failed link stalls kafka-python's transactions

- **Found by** an independent test of the fix of bug 4220; no release has it. 3 of 12 producers committed nothing while a link was down.
- **Cause:** FindCoordinator named the node of the client ID, also if that node could not forward to the coordinator's primary.
- **Fix:** it omits each node that is out of sync in a replica of `__consumer_offsets`, and the answering node if that avoids one of their primaries.
  The choice does not depend on the key, so the ID and its groups still share a node. If no node remains, it names the primary.
- **Test:** `TransactionProofs.KafkaPythonGetsNoCoordinatorThatCannotReachThePrimary`.
- **Cost:** such a request describes every coordinator partition. A producer that finds one coordinator before a change of the in-sync replicas and the other after it can have two nodes, and then has bug 4220.
- **Not tested:** a failed link of a node that has no replica of the coordinator's partition. Only its two ends know of it, so the client has to ask one of them.
