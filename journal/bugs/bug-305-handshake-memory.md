# Bug 305: incomplete TLS handshakes exhaust the memory

- **Found by** the security review.
- **Symptom:** Each client that sent a ClientHello and nothing more took 61 KiB, up to `max_connection_count`: about 6 GB a shard.
- **Cause:** Nothing limited the handshakes in progress, and libssl's state (10 KiB) was created at the accept.
- **Fix:** `HandshakeLimiter` gives each event loop a number of slots, separately for clients and peers. A connection asks for one at its first input,
  and waits without reading and without libssl's state. The newest is served first. While any waits, a handshake whose peer has taken 5 s is closed.
- **Rejected:** Closing the oldest at once. With more clients in one round trip than slots, none would ever finish.
- **Test:** `tests/process/security/test_handshake_memory.py`: 900 such clients, beside which a real one authenticates.
  `test_burst_completes_started_handshakes_first` now sets `input_buffer_size`, so that all of its handshakes still queue at the worker.
- **Cost:** A loop completes at most its number of slots in a round trip. A flood of stalled handshakes delays a real client by up to 5 s, and
  by more if it exceeds 200 connections a second and loop (25 with the small profile). A real client that stalls for 5 s while others wait must reconnect: of 2,500
  connections that one starved Python process opened at once, 294 were closed with 1,024 slots and none with 128 (147 with a limit of 2 s; none before the fix).
  The `reconnection` benchmark was not rerun.
