# Bug 4212: a first start that could not listen made the saved witness void

- **Found by** an independent test.
- **Symptom:** The first start after a reboot failed to bind its peer or Kafka address. The next one had no proof, although no peer had heard the first.
- **Cause:** The boot takes a new generation before it opens those listeners.
- **Fix:** A start binds both addresses before the boot, and closes them again.
- **Rejected:** Keeping them open. Peers and clients would wait in the backlog during a long boot, where they are now refused at once.
- **What remains:** Another process can take an address between the check and the end of the boot.
- **Test:** `test_start_that_cannot_listen_keeps_the_saved_witness`.
