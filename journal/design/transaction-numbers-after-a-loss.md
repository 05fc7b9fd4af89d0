# Transaction numbers after a loss of coordinator entries

## Problem

A coordinator that resumes from older state is behind its participants ([bug 1223](../bugs/bug-1223-restored-coordinator-merges-transactions.md)).
Its next position can be below a participant's, or equal to it. An equal one looks like a repeated update, so the participant alone cannot detect it.

## Options

| Option | Result |
|---|---|
| A participant refuses a lower position, and the coordinator fences | Kept. It needs no clock, but misses an equal position: one lost transaction, or one lost InitProducerId. |
| Numbers from the leader epoch | A wrong guess: only data partitions skip leader epochs after a confirmed loss. A coordinator partition issues them again. |
| Fence every ID at a confirmed loss | The state machine does not learn of the loss. A marker that survives the next failover needs a field, and so a format. It would also fence producers that have lost nothing. |
| A new producer ID at the first InitProducerId of each primary | The predecessor would get `INVALID_PRODUCER_ID_MAPPING` for `PRODUCER_FENCED` after every ordinary failover, and a lost transaction would stay open. |
| A random step of the number for each primary | It prevents equality, but is lower than the lost number half of the time, which fences the producer. |
| Each primary starts at its wall time, in units of 2^-20 ms | Kept. The new number is higher, so a participant, also one of 1.6.0, aborts the lost transaction and opens the new one. |

## Decision

The clock decides only whether a producer continues or is fenced. With a clock that is behind the stored numbers, the step is the time modulo 2^20,
and a participant that is still ahead refuses. Two histories then meet in one number with a probability of about 2^-20.

The refusal is `INVALID_TXN_STATE` in the existing reply, and carries no position. The coordinator therefore aborts with the last epoch, which is above every lost one,
and the next InitProducerId gets a new producer ID. A coordinator of 1.6.0 takes the refusal for a retriable failure.

A changed number is sent only after its entry is applied. A successor of 1.6.0 therefore never continues below a participant.

Epochs have 15 bits, so they cannot follow a clock. The first InitProducerId of an ID at each primary skips 1 to 32, by the time. If the lost history has still reached a higher
epoch, one start fails. If it has reached the same one, the numbers keep the transactions apart, and the first batch fails for its sequence.

## What remains

An EndTxn that commits a lost transaction has the same bytes as the retry of the last commit that the coordinator remembers, and succeeds. The lost transaction is aborted later.
Refusing it needs a stored marker of the confirmed loss, in a new format: every record before that marker would then be fenced, and lose its `committed_producers`.
