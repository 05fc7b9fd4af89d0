# Bug 4211: a change of `shard_count` discarded the saved witness

- **Found by** an independent test.
- **Symptom:** After a clean shutdown and a reboot with another `shard_count`, groups that had lost another member waited for `attest-disk`.
- **Cause:** The change inspects the new shards again, and carried over every proof of the old ones but the saved one.
- **Fix:** It carries that over too. There is no cost.
- **Test:** `CleanShutdown.SurvivesAFailureDespiteAnotherShardCountAndAnyDowntime`.
