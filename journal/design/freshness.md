# The proof of freshness, and forks, in the protocol

## Problem

In 1.2.4 a booted replica counted toward a bare majority after 2 s. An old disk beside a lagging member
therefore lost acknowledged records (A1 to A3). `strict` closed most of that, but it could not tell a
process restart from a rollback (A12), and it trusted a learner that had followed any primary (A13).
After a fork, the intact member either dropped its records or stopped the other two (A4, A6).

## The rule

The design said: a view needs a majority of fresh members or one member more, and a replica becomes
fresh by catching up in such a view. `VoteScope` in format 1 already has the three values that this
needs, so the wire did not change. Reasoning through delayed messages suggested five gaps.
`spec/freshness.pml` has a counterexample for each, and none for the corrected rule.

| Seeded bug | States to find it | The failure | Correction |
|---|---|---|---|
| `VOTE_NEEDS_NO_OBSERVER` | 47,021 | Of five, R votes for P's view and is rolled back. It hears the three others, all in the old view, and helps to commit there. P then completes its view with R's old vote. `strict` in 1.2.4 has this gap. | A vote counts toward 3 of 5 only once the voter has seen a third member in the view. |
| `STRICT_QUORUM_IGNORES_ITS_HIGHEST_LOG` | 49,107 | All three vote, but the intact member has a torn write or a hole. The old and the lagging log outvote it. | The extra log must rank no higher too. |
| `FRESH_BEFORE_LOG_IS_DURABLE` | 55,338 | The process crashes between installing a log and writing it, and the witness vouches for the old disk. | Fresh only after that write. |
| `LEARNER_IS_FRESH_IN_ANY_VIEW` | 13,037 | A member is rolled back to its time as a learner, and follows a deposed primary. | A learner needs reports from a majority. |
| `FRESH_AT_END_OF_EPOCH` | 1,729,604 | As for a detected restore, in `old-disks.md`. | Such a log proves nothing. |

Options for the first gap that were reasoned and not built:

- Crash vectors, in which each vote names the boots that its sender knows, need a new format. They would
  protect nothing before `upgrade finalize`.
- The primary could have all votes repeated under new nonces. That adds a round trip to each view change,
  and a 1.2.4 primary would not do it.
- Withholding the vote until it has an observer stalls a group whose members reach only the primary.
  Sending it at once with the scope "4 of 5" does not. The remaining cost is one message delay, when only
  three of five vote.

The second correction has a price: two rebooted members wait for an attestation if the third has the
highest log and a hole that nobody can fill. Letting the damaged disk count as "the one fault" would serve
there, and would silently drop acknowledged entries when another disk is old. A torn write makes no hole,
so a power loss alone does not cause this wait.

A takeover from 1.2.4 counts as proof: the predecessor counted toward majorities a moment earlier, and
the disk stayed in use. A stop and start proves nothing. New replicas cannot cover for a 1.2.4 peer's old
disk, because distrusting each of its boots would stall a rollback of the release beside a dead member.

## Forks

- "Whoever finds a fork stops" took the serving majority down, since it is as likely to find it first. A
  replica now ignores the peer, and stops only if no majority remains.
- A member with a checkpoint beyond the new history has no entry to compare. A shorter StartView alone is no
  proof (`SHORTER_START_VIEW_PROVES_FORK`), so it draws new nonces and waits for a quorum to repeat it. The
  first version did that only on backups. `Forks.MemberWhoseTrimmedLog*` showed that the others then elect
  that member again and again, as it alone needs no state transfer.
- A primary still steps down when a peer names an unknown commit, but once for each commit ID. Never stepping
  down would let a primary that was resumed from a memory snapshot fork beside a member that knows better.
- The durable commit point lags by up to a checkpoint, so the host passes the last known one at boot.
- Treating a stopped member as absent deadlocked a group whose other old disk had been detected. It now counts as
  present with an empty log.

## What the simulator found

Seed 42,419: a member joined a confirmed view, and a peer that had reported became a new incarnation before
the write completed. The member checked the reports again, never became fresh, and so blocked the
reconfiguration. The confirmation at the time of joining is enough, in the model too.

Seeds 1 to 200,001 then ran with both settings and found no safety failure. Seed 190,671 with `majority`
misses the 30 s limit for catching up under load, and still does. Its peers answer each request within 100 us,
but the simulated host applies 1.5 entries an event on average, barely above the load, and a replica fetches
no faster than its host applies.

The only counterexample against the corrected rule was an error of the model: an acknowledgement of an empty view
carried over to the entry proposed later.

## Not solved

- A replica that is resumed together with its memory is fresh as far as the protocol can know. Only the
  positions that peers have heard can reveal it (A14).
- With five members the model restores one fixed replica. Restores of different members in turn are checked
  with three.
