# Telling a moved disk from the copy that stayed behind

## Problem

A block-level copy of a disk serves on another machine. The original's files still match its witness, so it is fresh when it
restarts, and forms a majority with a lagging member. The [first fix](../measurements/old-disk-check.md) compared registrations and addresses. It
missed a copy at the original's address, and a member that had not stored the registration. `ClonedDisk.*` failed on both.

## Options

Only the last was built. The others were rejected by reasoning.

| A member stores | Verdict |
|---|---|
| A count of all boots | The original overtakes the copy by restarting, and stays fresh. |
| The last process ID, which the peer must list among its own | Needs a new message before each vote, and a list without bound. |
| Random IDs that it has seen replaced | A member that never met the original accepts it. |
| **A generation that rises only at a boot without proof** | The original cannot raise it without losing its freshness. |

A copy boots without proof, so it has a new generation. It becomes fresh only through reports of 2 of 2, or 3 of 4, other members.
Each holds the copy's frames until the generation is in its `peer-generations` file. Every majority with the original includes
one of them. Sixteen random bits distinguish two copies that have rebooted equally often.

The generation travels in the process ID, so it works at format 3. It is stored in the upper bits of the node record's sequence: a
file of its own would need free space at boot, and its loss would look like a restore. Release 1.2.4 continues that sequence.

## Cost

A reboot adds one write of the node record, and one file replacement on each peer. A restart or takeover adds neither. A received
replication frame adds four lookups in small maps, and no write. That was not measured.
