# Bug 152: a read error discarded the commit hints

- **Found by** reading the code. No loss was shown on real processes.
- **Symptom:** After one failed read of a shard's `commits` file, the boot went on without hints and then overwrote them. After a power loss, they keep a
  wrongly attested history from replacing committed entries.
- **Cause:** `CommitHints` took any error for a missing file.
- **Fix:** The inspection of the shard reads the file like the others. The boot fails, unless retries show a bad block.
- **Test:** `WalDamageTest.CommitHintsAreGivenUpOnlyForABadBlock`, which fails when the error is ignored.
- **Cost:** A bad block in the file delays a boot by the retries, 3.2 s.
