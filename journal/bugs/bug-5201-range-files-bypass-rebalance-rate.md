# Bug 5201: range files bypass the rate of a rebalance (open in part)

- **Found by** an independent test of 1.6.0.
- **Symptom:** a learner received 3 to 6 times that rate, and its transfer warned of damaged offsets although nothing was damaged.
- **Cause:** a learner copies offered files within `transfer_rate`, and a read of a replaced file was reported as damage.
- **Fix:** the warning is gone: a transfer lists the files again and continues. The bypass remains, because it is what lets a move
  end beside continuous passes. Ending it needs the primary to postpone passes during a limited move, with a bound on the
  partition's growth. That was not tried.
- **Test:** `Compaction.KeepsTheRateOfARebalance`, an expected failure.
