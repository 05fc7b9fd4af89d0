# Bug 487: a member without its segments led again, and reads failed beside two intact backups

- **Found by** an independent test.
- **Symptom:** The preferred primary booted without its segment files, and led again. A Fetch of the newest old record returned nothing for 25 s.
- **Cause:** Damaged records did not affect a replica's candidacy.
- **Fix:** A replica that needs a repair ([164](bug-164-health-ignores-damage.md)) while it does not lead is only a fallback candidate until that ends.
- **Test:** `DamagedPreferredPrimary.LeadsOnlyAfterItsRepair`.
- **Cost:** The preferred primary returns after its repair.
- **Unchanged:** A primary that finds damage while it leads keeps its view, and a read of that range waits for the repair. A handover would cost
  a view change for each damaged block, and could reach a backup that has not found its own damage yet.
