# Bug 208: A deposed primary answers a Fetch with stale offsets

- **Found by** an independent test.
- **Symptom:** A primary resumed while it was cut off. A Fetch with `max_wait_ms=0` got its old offsets, and deleted records.
- **Cause:** Only a Fetch beyond the end waited for a confirmation of leadership.
- **Fix:** A Fetch that is no long poll asks for its offsets with `min_size=0`, and the primary then confirms its leadership with a
  majority. That needs no format, and an older primary answers as before. Confirming only after a detected pause was rejected
  because it rests on a timer.
- **Second fix:** A long poll still got deleted records for two failure timeouts. The primary now confirms its leadership whenever
  a Fetch finds records at its arrival. A Fetch that waits at the end of the log is ended by a commit, which is such a confirmation
  unless the acknowledgements were delayed, so one that took more than 100 ms is confirmed again. A successor would have to take over
  and delete that very record within those 100 ms, which was not reproduced. Confirming every wait older than 100 ms was tried: it put a
  second commit into the latency of each quiet partition, and four tests of that latency failed.
- **Test:** `tests/process/consumers/test_deposed_primary_fetch.py`; `Read.WaitingFetchNeedsAConfirmationAfterALateCommit`.
- **Cost:** One commit, with its flush, for each such Fetch. It shares the entry of an append or of other Fetches of the same moment. From 1.6.0 it is
  [one exchange of heartbeats](../design/tail-reads.md).
