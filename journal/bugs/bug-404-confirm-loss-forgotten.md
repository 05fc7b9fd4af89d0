# Bug 404: `cluster confirm-loss` rebuilds only 256 or 512 replicas

- **Found by** an independent test.
- **Symptom:** After the loss of a rack with a control node, 689 to 945 of 1,201 groups stayed degraded.
- **Cause:** The confirmation was in the control primary's memory, which the rebuild of the control group replaces.
- **Fix:** It is a hidden setting of `__control`, which every format holds. It names the lost registration, and is removed when
  the node is up or decommissioned.
- **Test:** `tests/process/restore/test_confirm_loss_forgotten.py`.
- **Cost:** None known.
- **What remains:** `move_count` is still that of the first batch.
