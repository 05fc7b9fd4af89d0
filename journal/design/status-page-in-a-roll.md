# The status page in a roll and an outage

## The false throughput drop

Issue 20 reports a drop of 70% in a roll that clients do not see. The page sums the nodes' rates. A new process reports 0
for its first 2 s interval, and often a partial rate for the next. A roll is faster than that, so most nodes are in that state at once.

Measured in Chromium with 6 nodes in 3 racks, 24 partitions, `vrlog-bench` at 6,000 records/s and one `dev roll`, on a loaded machine.
The cluster's real responses were relayed to the page every 0.4 s. Each design had one run.

| Design | Largest error |
|---|---|
| Sum of the reports (before; both runs) | 1,726 and 2,231 (-71% and -63%) |
| A restarted node that reports 0 counts at its previous rate | 4,805 (-20%), because of the partial intervals |
| A restarted node counts at no less than its previous rate (chosen) | 6,819 (+14%); the minimum was 5,890 |

The estimate is labelled and expires after 7 s, so it cannot hide a lasting drop. It errs upwards, probably because load that moves
to another node counts twice. It is in the page because that also works for nodes on older releases. A tab that is opened during a
roll has no previous rates and still shows the drop. The opposite error was also there: a down node's last rate counted forever.

With 30 real nodes over TLS, 60 partitions and one `dev roll` of 6 to 9 s, the page showed no false drop. A new process now also samples
its rate at each of its first 8 heartbeats, which reduces the drop that a new tab can see. Each row is one run of an unoptimized build.

| Sampling after boot | Load | The page | Sum of the reports |
|---|---|---|---|
| Every 2 s | 300 records/s | -5% to +10% | Down to -55% |
| Every heartbeat (chosen) | 600 records/s | -6% to +11% | Down to -32% |

## The false outage

A group counted as unavailable from the withdrawal of its primary's report until its successor's. Exempting only handovers would need a new report, and so a format.
Delaying the page and the alert would leave `cluster.status` wrong, and hide a real outage for as long. A group is now degraded for `session_timeout` after it lost its
primary, provided that a majority is up or in a takeover. The time is kept for each group, so that a node's restarts cannot renew it.

The estimate of the throughput also counted moved load twice. It now never raises the total above its previous value, and a peak from a roll is labelled.

Six rolls of 12 nodes with 24 partitions at 300 records/s, in Chromium, with `cluster.status` polled beside it on a loaded machine:

| | Rolls with unavailable groups | Polls | Rolls with "Outage" | Throughput shown | Outage seen after killing 8 nodes |
|---|---|---|---|---|---|
| 1.5.0 | 6 | 50 of 2,126 | 1 | 279 to 370 | Within 3 ms of the command's end |
| Now, unoptimized | 0 | 0 of 1,875 | 0 | 282 to 331 | Within 11 ms |

## Other decisions

- The age of the data has its own timer. A shorter request timeout would have left a slow cluster with no page at all.
- A refresh patches the DOM by key. Pausing refreshes during a selection would have shown stale health.
- A build's colour is a hash of its ID, with linear probing over the cluster's builds. A hash alone gives the two builds of a roll
  the same colour one time in six.
- The tests drive Chromium over its DevTools pipe, which needs no driver package. The 30-node states come from a mock server.
  TLS with a client certificate, and the hang, use a real node.

## Remaining

- Exact throughput needs cumulative counts in `NodeReport` that survive a handover.
- A GET cannot pass `max_groups`, so the table ends at the 100 worst groups.
- `group list` queries the groups one after another. It has not been measured with thousands of groups.
