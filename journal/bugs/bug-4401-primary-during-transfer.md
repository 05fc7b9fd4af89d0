# Bug 4401: a returning node led a partition during its state transfer

- **Found by** a stress test of 1.5.0, with stalls of 8 to 20 s while all three nodes were up.
- **Cause:** The node first heard a backup whose cache lacked its entries, and started a transfer. It then caught up from the primary's larger cache, counted as
  eligible, and was handed the partition. A replica applies nothing while a transfer exists.
- **Fix:** A replica in a transfer is only a fallback candidate. It cancels the transfer once its committed log has advanced past the imported records, or if it has become
  the primary all the same. It waits for an import in flight, which would otherwise truncate records that are applied meanwhile.
- **Rejected:** Cancelling at the first committed entry. A lagging peer can supply a few entries, and applying them would discard a large import.
- **Test:** `SlowTransfer.EndsOnceTheLogHasOvertakenIt`.
- **Not traced:** Why those transfers imported nothing for 8 to 27 s.
