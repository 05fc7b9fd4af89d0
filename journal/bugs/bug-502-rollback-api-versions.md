# Bug 502: A rollback fails the next request of current clients

- **Found by** an independent test.
- **Symptom:** After a rollback to 1.3.0, librdkafka 2.16 sent ListOffsets of version 7, and the node closed the connection.
- **Cause:** ApiVersions advertised the versions of the running build, and a connection outlives its process.
- **Fix:** One table limits the versions by the format floor. A takeover closes a connection that negotiated before a revert withdrew
  a version, unless it is a producer's. Requests that an older release lacks altogether stay advertised, since no version of them works there.
- **Test:** `tests/process/upgrades/test_rollback_api_versions.py`.
- **Cost:** Below format 5, clients cannot use the newest versions of four more requests, and below format 4 of another two.
  A connection that negotiated with 1.4.0 keeps the versions of that release.
