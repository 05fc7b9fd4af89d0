# Bug 2235: an upgrade sent the byte of a probe twice

- **Found by:** an independent test of the fix of [bug 2215](bug-2215-abandoned-batch-follows-later-one.md). No release has it.
- **Symptom:** During `node upgrade`, librdkafka reported `Invalid response size 0`, and failed a record that was stored.
- **Cause:** A probe sends the first byte of a response in advance. If the request then waited for decompression, the export passed it to the
  successor, which sent the whole response.
- **Fix:** The export leaves a request with this process while a probe's byte is outstanding, so a socket moves only between responses. That
  needs no format, and holds for a rollback and for TLS. A move to another event loop already waited for the request.
- **Test:** `ClientProbe.TakeoverDuringValidationDoesNotRepeatTheByte`. `test_probes_over_tls_survive_upgrades` covers probes over TLS, but not this race.
- **Cost:** The export of such a connection waits for one request's decompression.
