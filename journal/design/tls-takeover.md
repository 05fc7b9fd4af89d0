# TLS connections through a takeover

## Problem

A successor process can inherit a socket, but libssl cannot export a live connection.

## Options

| Option | Result |
|---|---|
| Kernel TLS, which keeps the keys with the socket (`22ff8f8`, removed by the next commit) | No disconnection; see below. |
| Close each connection when it is idle (`b4824a8`) | 12 disconnections and 1,501 retried records in a roll of three nodes. |
| The predecessor stays as a relay | Not built. Kafka connections last for weeks, so every release would leave a process of the old binary on the data path, also after a rollback. |
| Export the traffic secrets | No disconnection and no retry in the same roll. |

The rolls used TLS and SCRAM in the set-up of `process-takeover.md`. With exported secrets, the longest
stall was 66 ms against 48 ms between events, and p99 was 2.2 times the steady one. A `make bench` run on
the disk gave 75 against 48 ms, and 1.56 times. Both ran on the loaded machine.

### Kernel TLS

No test machine's kernel has `CONFIG_TLS`, so the prototype ran on Debian's Linux 6.1 under QEMU's emulation, on a
loaded host. It moved each client connection into the kernel after the handshake, which `/proc/net/tls_stat`
confirmed. Rolls of three nodes alternated between the two designs, at 50 appends/s through librdkafka.

| | Client errors and disconnections | Retried records | Highest latency, s |
|---|---|---|---|
| Kernel TLS | 0, 0, 0 | 36, 0, 0 | 15, 2.4, 1.0 |
| Exported secrets | 0, 0, 0 | 0, 0, 451 | 5.1, 1.2, 41 |

Both keep every connection. The retries came only in the two runs in which emulation delayed requests far beyond the
5 s of `request_hold_timeout`, so these runs say nothing about speed. Kernel TLS needs no record code, but a node on a
kernel without it would close its connections in every roll. The prototype handled neither key updates nor alerts.

## Decision

libssl performs the handshake and reports the two traffic secrets through its key-log callback. vrlog then
frames records itself with OpenSSL's AEAD ciphers and key derivation, which is the same division as in
kernel TLS. The exported state is a secret and a sequence number for each direction.

The costs are about 300 lines of security-sensitive code, no TLS 1.2 and no session tickets. Tests run
each cipher suite against libssl's own record layer with padding, fragments and key updates, change every
byte of a record, and replay one. A fuzzer feeds authentic records of arbitrary content. Exporting consumes
the session, so two processes never seal with the same nonce.

The first version closed connections that were still in their handshake, and a test that connects
continuously during an upgrade failed. The predecessor now completes those handshakes, for up to 1 s.
