# Bug 2201: a restart forgets the damage of a range file

- **Found by** an independent test of 1.6.0.
- **Symptom:** the member counted as in sync until a read met the block again.
- **Cause:** the damage was known only in memory.
- **Fix:** an empty file `<name>.damaged` exists until the repair. Release 1.6.0 ignores it, and a leftover one causes one
  needless repair.
- **Test:** `LastCompactedCopy.RemembersItsDamageAfterARestart`.
