# Bug 4222: the packaged mirror could not log in to Kafka 4 with SCRAM

- **Found by** an independent test of 1.6.0.
- **Symptom:** A correct password gave "invalid credentials" with librdkafka 2.0.2.
- **Cause:** librdkafka before 2.6.1 repeats its nonce, and Kafka 4 requires equality. vrlog's own server tolerates it, so no test showed it.
- **Fix:** After a refused login that vrlog's own client then passes, `LoginRelay` opens and authenticates each of librdkafka's connections, and forwards its bytes.
- **Rejected:** A newer library, which Debian 12 lacks; a reader on vrlog's own client, which would duplicate the one that other mechanisms need; and using the relay always, which would change setups that work.
- **Cost:** One failed login in the broker's log at each start, and a thread and a copy of the bytes for each connection. An `ssl.*` property that only librdkafka supports still needs 2.6.1, which the error says.
- **Test:** `test_mirror_strict_scram.py`. The reported case logs in to Kafka 4.4.0.
