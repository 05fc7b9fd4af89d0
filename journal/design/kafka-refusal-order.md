# Refusing the successors of a refused batch

## Problem

After a retriable error for an idempotent batch, the batches that the client has already sent behind it must get
the same error. A sequence error there is fatal for librdkafka, and makes other clients start a new producer epoch.
The broker cannot see which batches were sent before the client read the error.

## Options

These were compared by reasoning; only the last was built.

1. **Refuse until the refused batch returns.** The client may retry it on another node. When the partition comes
   back to this connection, its later sequences would be refused forever.
2. **Refuse for a fixed time.** Any value is too short for a delayed segment, and too long for a prompt retry.
3. **Close the connection.** It is exact, and is what batches without idempotence get. For idempotent producers it
   would disturb every other partition on the connection.
4. **Refuse the contiguous run** (chosen). A batch that continues the refused sequences is refused and extends
   the run. One that repeats a sequence proves that the client has rewound, and ends it. One that skips ahead goes
   to the partition, and only its sequence error is replaced. The worst case is one needless retry.

An unknown outcome is `REQUEST_TIMED_OUT`, not `NOT_LEADER_OR_FOLLOWER`, so that a client which gives up does not
report a stored record as not stored.
