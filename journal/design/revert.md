# What a revert leaves behind

## Problem

Revert rewrites checkpoints and clears the WAL of the running nodes. Bytes of the newer format survive
elsewhere: in entry caches, and on a node that was down. Once the others run the old binary, neither may
stall a group or put newer bytes on a converted disk.

## Cases

| Case | Rejected | Chosen |
|---|---|---|
| A new replica replays newer entries from a peer's cache | Trimming caches at `SetFormat` sends every backup that lags by one entry into a state transfer. | The receiver treats committed entries above the cluster's floor as not cached, and transfers state. |
| A returning primary has old metadata and proposes the newer format. Old peers cannot read that entry, yet a view change may select it. | A fencing token in `SetFormat` is absent if the group never applied the finalize. | Heartbeats carry each member's target version, and a proposal needs a majority with the same one. |
| A converted node receives a newer entry | Refusing it can block a view change that needs the entry. | The node stores it, raises its own floor, and purges again. An old binary refuses any newer byte in between. |
| A returning node sends messages that old peers drop, and so never learns of the revert | | Control requests use the peer's highest version, and protocol messages the cluster's floor. |
| A refill writes another segment layout than the checkpoint lists | Always writing layout 1 makes a refilled disk half as large again. | Each chunk names its layout. |

The cases came from reading the code against a second format, and the rejected options were not built.
The fourth was also reproduced with releases 1.0 and 1.1.

## What only real binaries showed

- A release that had dropped format 1 never exited when it joined a format-1 cluster: it could not read
  its refusal. Refusals are now encoded in the receiver's range.
- An old binary never reached the message that names `upgrade revert`, because the node record's own
  envelope was already too new. The envelope's error now gives that step.
- Finalize left older bytes behind, which a release without format 1 refused: the producer ID file, and
  the WAL of an idle shard. Both are now converted. With the WAL purge 3 of 3 rolls passed, and without
  it 0 of 3. A crash during finalize can skip the purge; a clean restart then moves the WAL's tail.
- A revert right after its obstacle was removed saw the primary's previous report. The command now tries
  once more after 2 s.
- That second attempt derived its target anew. On two cores, an unfinished revert completed between the
  attempts, and the command aimed one version too low. It now fixes the target first.

## Measurements

The machine had 32 vCPUs and a load average of 70 to 230 from other work.

| Run | Result |
|---|---|
| Random plans of 8 steps on releases 1.0 to 1.2 | 100 of 100 and 274 of 274 passed, on two revisions that both precede the WAL purge at finalize |
| Simulator seeds with the real formats 1 to 3, on four revisions | 8,600 of 8,600 passed |
| Longest stall at 22,500 appends/s during revert, two runs | 73 and 91 ms; 33 and 77 ms outside it |
| The same during finalize | 61 and 76 ms; 36 and 54 ms outside it |

The stalls miss the target of 25 ms, but so does the steady state at that load. They need an idle machine.

## DeleteRecords

Format 1 can hold any start offset that is a batch boundary. Rounding a deletion down to a segment would
have blocked revert after almost every request. The primary therefore reads the batch at the offset, and
only a deletion inside a batch needs the new checkpoint field.
