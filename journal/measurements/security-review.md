# Review of the security code

A model that had not written the code read it against RFC 8446, RFC 6066, RFC 5802 and `docs/operating/security.md`.
This is not a professional audit. The main question was whether a record layer of our own
(`tls-takeover.md`) is acceptable. We kept it: the review found no nonce reuse and no way to read or
forge data, but it did find one way to delete a record, and several departures from the RFC.

## Faults that were fixed

Tests are in `tests/unit/io/tls_test.cpp`, `tests/unit/kafka/security_test.cpp` and
`tests/process/security/test_security.py`.

| Fault | Effect | Fix |
|---|---|---|
| A record that failed authentication advanced the sequence, and only the stream remembered the error. | If the socket moved to another thread or process in that iteration, its next owner could accept the following record. | The session keeps its first error and cannot be exported. |
| libssl agreed to `max_fragment_length`, and the record layer ignored it. | Such a client failed at its first large response. | The limit is part of the exported state. |
| No alert for an invalid record, and no answer to `close_notify` (section 6). | The other side saw only a closed socket. | Both are sent. |
| A server accepted NewSessionTicket, and copied the rest of the record for each one. | Quadratic time, and 128 KiB outside any budget, before authentication. | `unexpected_message`. Clients skip tickets in linear time. |
| Any number of KeyUpdate messages. | About 29,000 key derivations for one read, on the event loop. | At most 32 in one read, and reads of 16 KiB before authentication. |
| Each requested KeyUpdate was queued at once. | A client that read nothing grew the output queue without bound. | The answer waits for the queue or for other output. |
| Data inside a handshake message, and empty handshake records (section 5.1). | None known. | `unexpected_message`. |
| `close_notify` overtook input that a paused handler had not consumed. | The last requests of an `acks=0` client were dropped. | The close is reported after that input. |
| Traffic secrets and keys stayed in freed memory. | A memory image could decrypt past connections. | They are erased when freed. No test covers this. |
| Unknown users were shown a 16-byte salt, real ones 24 bytes. | Anyone could test whether a user exists. | One constant for both. |
| A new password did not affect open connections. | Connections survive upgrades, so a leaked password stayed in use indefinitely. A deleted user's connection gained the rights of a new user of that name. | A session is bound to its verifier. |
| The upgrade socket has an abstract name, which any local user can bind while the node is down. | No upgrade until the next restart. | The node tries again every 2 s. |

Decompression had a fault of the same kind as the key updates: see `decompression.md`.

## Checked without a finding

- **Nonces in a takeover.** The export consumes the session before the message is sent, and unsent output
  travels as ciphertext. A failed send or a dead successor closes the connection, and the return to the
  previous binary passes only connections that were never exported. libssl seals nothing with the
  application keys after a successful handshake, because tickets are off.
- **Usage limit.** A key is replaced after 2^23 records, below the 2^24.5 of AES-GCM. It now has a test.
- **Padding and sizes.** Padding counts toward the limit, and a record of only zeros is refused.
- **Truncation.** An end of input without `close_notify` counts as a close. Both protocols have length
  prefixes and discard an incomplete frame.
- **Rights.** Every handler that names a topic or group checks a right first. A connection has one
  attempt to authenticate, and proofs are compared in constant time. No secret is passed to a log call.
- **Admin port.** Roles, the Origin and Host checks, and the status page, which never sets markup.
- **Upgrade socket.** Both sides check the other's user ID before they read anything.

## Open

- A TLS connection that has not authenticated takes 10 KiB, and 61 KiB after its ClientHello (300
  connections each). Only `max_connection_count` and `authentication_timeout` bound their number. A lower
  limit of their own would also refuse a fleet that reconnects at once.
- Handshakes run on the event loops, and wrong PLAIN passwords delay other PLAIN logins on that loop.
- The messages of a takeover hold traffic secrets, and are freed without being erased. So are PLAIN passwords.
- The salt of an unknown user is derived from the cluster ID, which authenticated users can read.
- A user without any right can list the brokers and obtain producer IDs.
- A local user who keeps the upgrade socket's name bound still blocks upgrades. The error names the process.
