# Reboots beside an absent member

## Problem

B reboots while C is absent, and A runs. Nothing shows that B's disk was not restored after B and C had committed without A, so the group waited for
`attest-disk` ([bug 413](../bugs/bug-413-reboot-beside-absent-member.md)). Two orders are common: C failed long before, or C fails during B's planned reboot.

## What cannot be had

If {A, B} may serve after B's reboot without hearing C, then {B, C} must not have been able to serve without someone whom {A, B} hears. Otherwise B commits with C,
is restored, and serves with A. Every rule therefore names one arbiter in advance, and loses the cases in which that arbiter is the one that fails. For the
control group, only a member can be the arbiter. A power loss that takes C and reboots the others at once has no arbiter at all.

## Pairing

After 55 s without C, A and B promise to form no majority without each other. [protocol.md](../../docs/internals/protocol.md#pairing) has the phases.

| Option | Verdict |
|---|---|
| A reconfiguration to two members | On paper. The loss of either would need a salvage. |
| A lock entry in the log | On paper. It needs an entry kind, applied state and checkpoints, and rules in each quorum. |
| **Two fields in the durable record and the heartbeat; the promise is kept by not recording C's heartbeats** | Built. No quorum rule changes. Pairing takes two writes of the record on each member, and no work while all members are up. |
| Let two unproven partners serve | Rejected on paper. It would cover a reboot of both, but a disk that returns after its replacement still holds its old pairing. |
| A promise that only the partner can end | The first version. A reboot of B that outlasts 55 s makes A and C pair, so the failure of C would then stop the group despite B's saved witness. |
| **Also end it at a new registration of the third node** | Built. The control group is then the arbiter: a rebooted member reads the same metadata before it accepts a cover. |

## The saved witness

`vrlog node save-witness` writes the witness's verdict to the disk, bound to the generation and the positions, and revokes the one in memory. The next boot starts a new
generation, and the control group already registers only one successor of each generation. So it needs no message at the shutdown, no replicated state and no format.

| Option | Verdict |
|---|---|
| A record in the control group at the shutdown | On paper. It needs a quorum then, and format 8. |
| Save at every SIGTERM | Rejected. The witness in memory must go, so every plain restart would need the arbiter. |
| Save, and keep the witness in memory | `BUG_SAVING_KEEPS_THE_WITNESS`: a restart commits unregistered, and the snapshot still has the file. |
| Either other member as the arbiter | `BUG_SAVED_WITNESS_HAS_TWO_ARBITERS` |

Only the operator or the service manager knows that a reboot follows, so this is a command. The `ExecStopPost` line that calls it has not run under a systemd that was shutting down.

## What each rule costs

| Order of events | Before | Now |
|---|---|---|
| C fails; a minute later, A or B reboots | Waits | Serves. A partition needs the control group. |
| B shuts down cleanly; A or C fails; B returns | Waits | A partition serves if the control group does. |
| The same in the control group, within 55 s | Waits | Serves, unless the member that fails was its primary at the shutdown. |
| C's process stops for a minute; A fails; C restarts | Serves | A partition serves once C has registered. **The control group waits**, and with it every group of a cluster of three nodes. |
| C is cut off or paused for a minute; A fails; C returns | Serves | **Waits** for A, for `attest-disk` of B, or for a restart of C that registers. |
| C returns while A and B run | Follows at once | Follows after three writes of a durable record. |
| B saves its witness, and then only restarts its process, beside a failed member | (No such command) | Needs the control group. |
| C fails; within a minute, B reboots. Or both A and B reboot. | Waits | Waits |

## What the models found

| Finding | Correction |
|---|---|
| A covered vote stayed at the primary after the release, and formed a majority with C's. If the primary's own log had a hole, C's shorter one was selected. | The vote is marked, and counts only while the primary keeps its promise (`BUG_COVERED_VOTE_COUNTS_AFTER_RELEASE`). |
| A restored disk was accepted by the control group, refused by both peers, and saved its witness again. The next generation was then high enough for the peers. | A member must have accepted the boot too (`BUG_SAVED_WITNESS_NEEDS_NO_PEER`). |
| A replica paired on a promise from before its partner's restore. | None: the model had kept a heartbeat that a new boot replaces. |

The two rules are modelled separately, and their combination is only tested. The override by `attest-disk` is not modelled; it is a [limit](../../docs/guarantees.md#limits).

Seven of the nine choices of the absent and the restored member were searched to the end with three views. With member 2 absent and one of the others restored,
the search reached its 4 GiB at 34.7 M states without an error, so those two are checked with two views. In 500 seeds of the whole-node simulator, half of which pair
after 200 ms, 13 paired and one proved a replica by its partner. The protocol simulator therefore has a campaign of its own, `StaysSafeAndRecoversWithPairings`.
