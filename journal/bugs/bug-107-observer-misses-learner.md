# Bug 107: the simulator reported records above a replica's reserved offsets

- **Found by** the simulator, in seeds 7111056 and 7114623 of 1.4.0. An independent test traced it to the checker; the reservations were durable.
- **Cause:** `DiskObserver` expected a boot to remove a superseded learner. If that learner ran after all, the observer took its records for the placeholder
  of a move and ignored them, also in the checks of promises 1 and 3.
- **Fix:** The observer keeps the replicas that a boot is not expected to run, and follows one from the first change of its record.
- **Test:** On the source of 1.4.0, both seeds fail without the change and pass with it. On the present source, they take another course and pass either way.
- **Cost:** None for the product.
