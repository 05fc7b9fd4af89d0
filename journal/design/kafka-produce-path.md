# The Produce path

## Problem

The fleet sends about one record a request, so the cost of a request is the cost of an append. The budget for
the Kafka layer was 500 ns. Responses must leave in request order while their commits overlap.

## Design

The usual design keeps a response object for each request, with its topic names and partition vectors, and
encodes it when the last partition answers. That takes at least three allocations a request. It was not built.

Instead the response is encoded at dispatch, into one byte queue for the connection, and the error code and
offsets are overwritten when the reply arrives. They have fixed sizes. The request and response structures are
reused, and the callback captures 16 bytes, so a request's only allocation is the copy of its bytes. The price is
that an asynchronous error has no message or leader hint. It would have no hint anyway: such an error means that
no primary was reachable.

The codec is the declarative one that every other request uses; a hand-written parser was not needed.

## Measurements

`kafka_benchmark`, Produce version 10, one 100-byte record, with batch validation, without sockets. Nanoseconds
a request, the fastest of 300 trials, in two runs. The machine had a load average of 60 on 32 vCPUs, so medians
were up to twice as high.

| Requests in one read and iteration | 1 | 5 | 64 |
|---|---|---|---|
| First version | 369, 363 | 360, 355 | 388, 399 |
| One clock read an iteration, not two a request | 425, 429 | 318, 332 | 330, 337 |
| Also `[[gnu::flatten]]` on `dispatch_produce` | 371, 364 | 266, 263 | 290, 282 |

The clock was 13% of the profile. Sharing it costs a deferred task, which loses 60 ns when an iteration has one
request. It stayed, because a shard with one request an iteration is not short of CPU.

A first comparison used the mean CPU time of whole runs. On the loaded machine one binary gave 348 to 612 ns, and
the ranking of the variants changed from run to run.
