# Bug 221: `top` omits groups after a failover and calls the lags complete

- **Found by** an independent test.
- **Symptom:** For about 5 s after a coordinator's node was killed, its groups were absent.
- **Cause:** The new coordinator answered from a measurement that it had made before it led.
- **Fix:** A measurement records its partitions, and is not used once the node leads another one.
- **Test:** `tests/process/mirror/test_lag_complete_after_failover.py`.
- **Cost:** One more measurement after a failover.
