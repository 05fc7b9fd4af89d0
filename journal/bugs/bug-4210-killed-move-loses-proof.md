# Bug 4210: SIGKILL at the end of a move between disks cost the replica its proof

- **Found by** an independent test.
- **Symptom:** After a kill during the write of the replica's record on the target disk, the partition waited for `attest-disk` beside an absent member. No machine had rebooted.
- **Cause:** Only the completion of that write stored the proof in the target's witness. The boot kept the target, and deleted the source with its proof.
- **Fix:** The proof precedes the write. It names the member's incarnation, so it proves nothing while the record is the placeholder's. There is no cost.
- **Test:** `KilledMove.KeepsTheProofAtAnyWrite`.
