# One generator that checks every record at full speed

## The problem

A speed figure counts only if every record was verified, and the targets are a million single-record
requests a second and 3.8 million batched records. Storing each record for a later comparison needs
over 100 B a record, and consumers on another machine have nothing to compare with.

## The design

- **A record verifies itself.** Its first 20 bytes are its producer, sequence, scheduled time and a
  checksum, so any consumer finds changed bytes and measures delivery latency with no shared state.
- **The history holds ranges, not records:** offset, producer, sequence and count, as deltas in
  varints. A batch is one range. A run of 192,407 single-record appends with one consumer wrote 2.76 MB,
  or 14.3 B an append, latency samples included. The check runs afterwards, one partition at a time,
  so it costs nothing during the load and merges machines by concatenation. An online check was not
  built: it cannot see another machine's acknowledgements.
- **Every measurement is a count** under (100 ms interval, partition, metric, bucket). One mechanism
  then gives totals, the timeline, and windows restricted to the partitions of a rolled node, also
  after the run. One histogram for a whole run could not answer the last question.
- **Drivers.** The built-in client, librdkafka and NATS share scheduling, recording and checking. The
  generator uses only `io::EventLoop`, so its tests run in simulated time against brokers with
  deliberate bugs.

## Measurements

32 vCPUs that were shared with other work (load average 45 to 300), against a 12-thread in-memory
broker derived from the unit tests' fake, for 2 to 3 s. The rates are lower bounds. CPU includes the
tailing consumer, start-up and the check.

| Load | Appends/s | Generator CPU an append |
|---|---|---|
| One record a request, 2,016 connections, 5 in flight, closed loop | 0.36 M to 1.69 M in 8 runs | 4.2 to 5.1 us, about 60% of it in the kernel |
| The same connections, open loop at 500,000/s, read after the load | 448,000 | 8.4 us, 64% in the kernel |
| 500 records a request, 24 connections | 10.8 M (read at 6.7 M/s during the load) | 0.32 us |

The open loop costs twice as much, probably because its requests arrive singly and do not share a
system call. The same holds for a broker, which is why `make bench` reports both loops and applies
the target to the open one.

## What failed

- A consumer retried a Fetch that was out of range while its lookup of the log start was in flight.
  The second error was then blamed on the new position and reported as a truncated log. The partition
  now leaves its connection until the lookup returns.
- Replay consumers started before the measured interval, which hid their first reads.
- A librdkafka consumer counted as ready once it could query all offsets. Those queries share a
  connection with 500 ms long polls, and 24 partitions were not ready after 19 s. Readiness now comes
  from its statistics.

## Switches that are off

`--uniform-arrivals` hides the queueing of bursts, `--allow-retention` weakens the check for missing records, and `--histograms` enlarges every row of a report.
