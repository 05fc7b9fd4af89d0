# The retention clock

## Problem

A wrong client timestamp or one clock jump must not delete young data, and replicas must agree on
what expires. The options were reasoned, not measured.

| Option | Failure |
|---|---|
| Record timestamps, as in Kafka | A client whose clock reads 1970 loses its records at once; one in the future blocks expiry. |
| The primary's wall clock at append and at expiry | A jump forward deletes everything. So does the end of a jump backward, for what was appended during it. |
| Wall clock, with a limit on each step | Repeated steps still catch up with a clock that stays wrong. |
| Monotonic time, accumulated in the log | Used until 1.2.4. We had assumed that a monotonic clock never jumps. When one jumped by 31 days, every replica deleted records that were seconds old (defect B3). |
| The same, with each step limited | Each jump still adds the limit, which exceeds a short retention. |
| The median of the replicas' clocks | Needs new messages, and helps neither a sole replica nor virtual machines that are resumed together. |
| Monotonic time without its suspicious steps (`io::RunningClock`) | Chosen. |

Each command carries the log time, and a new primary continues from the last committed value. No
number of wall-clock jumps can shorten retention. The price is late expiry: time without a primary
does not count, and an idle partition commits its clock only every sixteenth of `retention.ms`, at
most every 10 minutes.

## Suspicious steps

A leading replica reads the clock at least every 2 s. An interval above three times that counts for nothing,
whether it was a jump or a pause: clients may have been paused with the node, and their retries must still be
recognized. A shorter interval counts for no more than the wall clock has measured. Taking the minimum of
the two at every step would lose the wall clock's rounding each time, so it applies only beyond 2 ms.

What remains is a jump of both clocks by less than 6 s, which no local measurement tells from an idle
interval. Consumer groups use the same clock for committed offsets and sessions, with a limit of 1 s.
