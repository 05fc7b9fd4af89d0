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

## The marker of a loss, in format 9

An EndTxn that commits a lost transaction has the same bytes as the retry of the last commit that the coordinator remembers. No number tells them apart, so the coordinator must know of the loss.

| Option | Result |
|---|---|
| The first primary after the loss fences every ID, with no format | A failover before its entries commit forgets the loss, and a successor cannot tell whether they did. |
| The count of losses in the high bits of the transaction number | The clock takes 62 of the 64 bits, and it would give an old field a second meaning. |
| The view divided by a million as a count of losses | A wrong guess: each membership epoch starts at view 0, and a member with an older backup would choose a count that an intact one has reached. |
| The view in each record | An idle ID would be fenced after many ordinary view changes, and each record would have to be stamped at the finalize. |
| The view of the last entry in the state, compared when an entry is applied | Kept. Data partitions skip views after a loss already, and every member stores a view before it votes. The fence precedes every request, and needs no further entry. |

More than 1,000 view changes without one committed entry, above view 10,000, would also fence the producers. That costs their restart, and no record.

The fence ends the producer ID, because the lost history can have any epoch. A lost transaction would then never get an update, so a participant ends a predecessor's open transaction at the
first update of a new producer ID. It compares the numbers, which continue across producer IDs, so a late update ends no successor. Updates now list the commits of all producer IDs:
the marker for an undeleted topic can arrive after the successor's registration. A coordinator of 1.6.0 omits those, so the participant's rule needs format 9 too.

A participant that the ID never uses again keeps its lost transaction. It would have to ask the coordinator, to which a partition has no route.
