# Bug 5210: a cancelled copy keeps the wrong member

- **Found by** an independent test.
- **Symptom:** a move from racks a, b, c to racks a, b, c ended in a, c, c.
- **Cause:** the slot went to the last of the leaving members.
- **Fix:** it goes to one that is up, is not being decommissioned, and shares its rack with the fewest other targets.
- **Test:** `FailurePlacement.CancelledCopyKeepsTheMemberOfItsRack`.
