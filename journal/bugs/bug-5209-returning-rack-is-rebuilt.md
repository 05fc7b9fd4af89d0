# Bug 5209: a rack that returns after 30 minutes is rebuilt onto its first node

- **Found by** an independent test.
- **Symptom:** the rack's nodes booted 2 s apart, and went from 8, 8 and 8 replicas to 18, 0 and 0.
- **Cause:** the delays of the other nodes had expired while the whole rack was down, and took effect with the first registration.
- **Fix:** a node's delay starts again when its rack stops being wholly down.
- **Test:** `FailurePlacement.DelayStartsAgainWhenARackReturns`.
- **Left alone:** a rebuild that has started continues when the lost member returns.
