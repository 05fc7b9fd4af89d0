# Bug 158: a drain loses records of an idempotent KafkaJS producer

- **Found by** an independent test.
- **Symptom:** with two `send()` calls in progress, `node drain` lost 25 and 39 acknowledged records with keys, and stored others twice.
- **Cause:** to provoke a Metadata request, the node refused one batch of a request and stored the others. KafkaJS takes back the sequences of all of them,
  and the other call used them for its records.
- **Fix:** no such refusal on a connection without a software name. Errors that a fault causes are [bug 148](bug-148-kafkajs-drops-retried-partition.md).
- **Rejected:** to refuse every batch of the request. The two calls would still exchange their sequences, and the refusal gains a producer with one leader
  nothing when another node is silent.
- **Tests:** `tests/process/producers/test_kafkajs_in_a_drain.py`, `ClientHint.RefusesNoBatchOfClientWithoutSoftwareName`.
- **Cost:** such a producer is forwarded by a drained or slow node until it refreshes its metadata, and waits for its timeout on a silent one. That includes
  any client's connection that `node upgrade` took over below format 5, which loses the name.
