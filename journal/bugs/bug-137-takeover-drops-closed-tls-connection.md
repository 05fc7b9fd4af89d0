# Bug 137: a takeover discards a closed TLS client's buffered records

- **Found by** an independent test.
- **Symptom:** A throttled producer with `acks=0` sent 100 records and exited. After `node upgrade`, 38 or 39 were stored.
- **Cause:** The predecessor skipped a connection whose `close_notify` it had read, with the decrypted requests still in its
  buffer.
- **Fix:** It passes on such a connection like an open one, after `shutdown(SHUT_RD)`. The successor handles the buffered input
  and then reads the end of the stream. A flag in the message would have needed a new format.
- **Second fix:** An independent test showed that the successor then stored an abandoned batch with `acks=all` behind its
  client's later ones. So did the hold of bug 310. Before an export and after that hold, as after a throttle, a connection whose
  client has closed is dropped if its Produce requests expect responses.
- **Test:** `tests/process/security/test_takeover_of_closed_tls_connection.py`.
- **Cost:** None known.
