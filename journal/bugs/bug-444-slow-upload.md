# Bug 444: A producer on a slow link never delivers a batch

- **Found by** an independent test.
- **Symptom:** A request of 950 kB at 200 kbit/s was closed after 30 s, in every attempt.
- **Cause:** `incomplete_request_timeout` ran from the start of the request.
- **Fix:** Each further 4 KiB restarts it. The limit of 5 s with a full input buffer still runs from the start, because slow clients
  could otherwise block all others.
- **Test:** `tests/process/producers/test_slow_upload.py`.
- **Cost:** While the input buffer has room, a slow request holds its memory for longer.
