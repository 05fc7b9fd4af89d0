# Withdrawn requests

## Problem

A primary executed every request that it had queued, although its sender had failed it ([bug 4223](../bugs/bug-4223-expired-appends-stay-queued.md)).
A fix must keep each connection's order, work beside 1.6.0 without a format, and add nothing to an append that succeeds in time.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Send the deadline with the request | It needs a format, and does not cover a client that closes. `deadline_ms` already means the time of arrival. |
| Change the token when the oldest request is old | Every sender then transmits its whole queue again, the queue's order is lost, and forwarded batches without idempotence are refused as stale. |
| Keep the bytes charged until the primary answers | Memory is bounded, but requests without a client are still stored, and so are their retries. |
| A window in each route, which holds the rest | The primary's queue is the window times the routes, so the window would have to adapt to the disk. |
| Name the requests in the body of a probe | Chosen. 1.6.0 answers it as a probe. |

## Rules

- A withdrawal covers a connection's requests from the expired one on. It follows them on the same channel, so the primary has admitted a prefix.
- A new request of that connection is held and failed with them, or it could overtake a refused one.
- The route waits for the primary's answer. Failing at once would report the admitted requests as timed out, and in a queue that is as long as the timeout, that is all of them.
- Java and kafka-python give up at the same timeout that they send. Once a route has seen a request wait for three quarters of its timeout without success, it therefore
  withdraws at that age, which leaves an admitted request time to commit. Doing so always would shorten the documented wait without an overload.
- A request that is still in the forwarding queue becomes a probe, so a slow link holds none either.
- `acks=0` has no timeout. Its bytes stay charged, so the node stops reading.
