# The retention clock

## Problem

A wrong client timestamp or one clock jump must not delete young data, and replicas must agree on
what expires. The options were reasoned, not measured.

| Option | Failure |
|---|---|
| Record timestamps, as in Kafka | A client whose clock reads 1970 loses its records at once; one in the future blocks expiry. |
| The primary's wall clock at append and at expiry | A jump forward deletes everything. So does the end of a jump backward, for what was appended during it. |
| Wall clock, with a limit on each step | Repeated steps still catch up with a clock that stays wrong. |
| Monotonic time, accumulated in the log | Chosen. |

Each command carries the log time, and a new primary continues from the last committed value. No
number of wall-clock jumps can shorten retention. The price is late expiry: time without a primary
does not count, and an idle partition commits its clock only every sixteenth of `retention.ms`, at
most every 10 minutes.
