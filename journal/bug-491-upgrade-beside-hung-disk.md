# Bug 491: `node upgrade` beside an idle hung disk ends the node (open)

- **Found by** the `takeovers` tester.
- **Symptom:** One of two disks hangs while its replicas have no appends. `node upgrade` closes the other disk's replicas for 30 s, and then the process exits with `no answer within 30 s`.
- **Cause:** The release of the storage may take 30 s. A hung disk is failed only after `disk_failure_timeout`, also 30 s, from the release's own write.
- **Fix:** None was attempted. The release could wait for both periods.
- **Test:** None.
