# Bug 5211: a rebuild waits for the old rate of a rebalance

- **Found by** an independent test.
- **Symptom:** after `rebalance start --rate 1KiB` and the death of a source, nothing was rebuilt for 75 s, nor once the rate was lifted.
- **Cause:** a transfer selects its limiter before it waits, and the limiter kept the delays of the old rate.
- **Fix:** the rebalance's limiter discards its delays when the rate changes or a move becomes urgent. Each waiting transfer then copies one chunk, and selects again.
- **Test:** `SlowRebalance.DelaysNoRebuild` and `TakesAHigherRateAtOnce`.
