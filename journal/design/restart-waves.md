# Restart permits by waves

## Problem

[A roll of 426 machines](../measurements/where-the-time-goes.md), all asked at once, took 27.8 s, and a node spent four fifths of that waiting for its permit.
The constant of 20 permits a second alone needed 21.3 s. Reading the code and the logs of single upgrades showed four more waits, which the constant had hidden:

| Wait | At 426 nodes | Change |
|---|---|---|
| A free permit until the node's next poll | Up to 1.7 s | The primary reserves it, and the change of the metadata wakes the node. |
| From the grant until every node has it | 1.05 s | Only peers can learn of a handover from another source than the control primary. They get the permit at once, and the wait is 50 ms. |
| A poll's reply named the latest metadata version, which came with a heartbeat's answer | Up to 1 s for each claim and release | A poll that changes nothing names no newer version. |
| A predecessor had metadata that its successor lacked, and kept its clients until then | Up to 0.5 s, by reading | Both get it together. |

## The order

Permits went to whichever node polled first. The waves are now a colouring of the groups' member sets by DSATUR, planned off the event loop. They only order the reservations.
A node never waits for an earlier wave that cannot start, so no failure can make them block a roll.

I expected three waves. With 426 nodes in 24 racks, the ring of the placement has a seam, and a backtracking search finds no three. The plan has 142, 141, 141 and 2 nodes.
One rack at a time would be 24 waves. The canary is one more, so the limit of 1.1 s in the measurement, which counts three waves, is 1.5 s for the fastest stages and 9.4 s for the median ones.

Each design ran three times in a model with the real policy code: 426 nodes, polls every 1.7 s, and permits that last 1.6 s in the median (lognormal). All have the window below.

| Seconds: median (range) | 24 racks, 852 groups | 3 racks, 852 groups | 24 racks, 2,130 groups |
|---|---|---|---|
| Polls only | 14.2 (13.9 to 14.3) | 13.9 (12.8 to 14.2) | 15.9 (14.9 to 15.9) |
| Reservations in random order | 10.6 (10.1 to 11.0) | 10.5 (10.1 to 11.0) | 11.1 (10.4 to 12.8) |
| Reservations by waves | 9.9 (9.8 to 10.1) | 9.2 (9.1 to 9.8) | 9.3 (9.3 to 10.0) |

So the reservation gains a quarter, and the colouring only 6 to 16% more. I had guessed the reverse. The waves also give an unpaced `upgrade start` its batches.

| Rejected on paper | Reason |
|---|---|
| The primary holds a request until it can grant it | It cannot be cancelled meanwhile, and a node that is between two requests loses its turn. |
| A reservation counts as the grant | A pause, a failed build or a digest mismatch before the claim would be ignored. The claim checks every rule again, which revoked 15 to 33 of 426 reservations. |
| A node waits for its peers of earlier waves | A peer that is blocked for good would block it too. |

## The window

A limit on concurrent upgrades replaces the rate, because it slows down by itself when upgrades do. Its signal is the mean lateness of heartbeats, which includes the
primary's own delays and those of shared machines. It is compared with the value before the roll, because the separate machines were noisy without any roll.
The limit grows by a constant, and not with finished upgrades, which would need three more waves. In the model, a fixed limit of 32 took 40 s against 12.9 s, with equal permits of 2.5 s.

## Measurements

`suite.fleet --nodes 426 --partitions 852 --steps steady roll-all` on tmpfs and 32 idle vCPUs, three alternating runs. `cea87c9b` lacks the last change of the first table.
The changes were not timed separately on real nodes.

| Median (range) | `4104775b` | `cea87c9b` |
|---|---|---|
| Roll, s | 24.7 (24.4 to 25.4) | 6.15 (6.05 to 6.45) |
| Append p99, ms; 1.3 without a roll | 6.0 (4.7 to 7.0) | 20.2 (15.4 to 21.2) |
| Append p99.9, ms; 1.7 without a roll | 30.2 (25.1 to 35.8) | 35.8 (29.2 to 39.9) |
| Longest stall, ms | 61 (34 to 68) | 41 (34 to 56) |
| Median boot; catch-up, s | 0.15; 1.02 | 0.71; 0.28 |
| Times that the limit was halved | | 4 to 6 |

The cost is the p99: the same handovers fall into a quarter of the time, and up to 142 boots share 32 cores. Both builds miss the target of 6.7 ms for the p99.9 on one machine.

## What stands in the way

- **Five steps in sequence**, each of about 1.1 s here: the canary and four waves. The fourth has two nodes, and only a placement that keeps three colours would remove it.
- **A permit lasts at least 0.5 s after the registration,** so that the peers have reported the new build. A report does not say which metadata it reflects, so no signal can replace that delay without a new field.
- **Preflight and boot do not follow the number of nodes.** For one node they took 20 and 139 ms among 12 nodes, and about 25 and 167 ms among 426. On the separate machines they took 1.2 and 0.9 s,
  beside 0.4 idle cores.
