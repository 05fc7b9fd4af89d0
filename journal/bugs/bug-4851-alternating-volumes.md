# Bug 4851: an intact volume counts as restored after a boot on its sibling

- **Found by** the simulator, with seed 160107336 at `026177bd`.
- **Symptom:** A partition's sole member said that its disk "is an old copy", and waited for `confirm-restore`. No write had been lost.
- **Cause:** I/O errors made node 1 boot on `/disk-1` alone (5.65 s), on `/disk-2` alone (8.8 s), and on `/disk-1` again (9.05 s). A volume that has booted alone
  lists no sibling, so the third boot kept the disk ID that the second had retired. The control group takes a retired ID for a restore.
  This was documented and tested, but only for groups with other members, which repair it.
  [Seed 91150521](bug-4402-four-simulator-seeds.md) was the same fault with a sibling that could still be read.
- **Fix:** Such a boot takes a new disk ID and no proof, like one whose volume still lists the sibling. A boot without a proof marks the witness of each volume that it lacks.
  After a reboot there is no witness, so from format 8 any unreadable volume suffices.
- **Why that is safe:** Each replica on the returning volume is a valid state of its own incarnation. What the node wrote to the sibling belongs to other incarnations.
- **Tests:** `VolumeRestore.IsNotSuspectedAfter*OnAlternatingVolumes`. `VolumeRestore.OfTheRemainingVolume*` shows that a real restore is still detected.
  `Volumes.AlternatingBootsFormNoMajority` no longer expects a restart, and still expects the wait for the member with the records.

| Option | Verdict |
|---|---|
| A new ID in every boot with an unreadable volume | Each takeover of a node with a dead disk would count as a reboot. |
| A new ID after the control group's refusal | The refusal has one cause for a retired ID and for a lower position, so this would forgive real restores. |
| The rule for reboots at every format | Below format 8 a new ID hides a real restore, and a sole member would reuse offsets. There the wait remains, after a reboot in this sequence. |
