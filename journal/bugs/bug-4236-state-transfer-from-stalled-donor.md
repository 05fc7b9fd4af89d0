# Bug 4236: a returning member takes its state transfers from a peer with a hung disk

- **Found by** an independent test: with two healthy nodes of three, 100 partitions took no append for 33 to 60 s.
- **Cause:** any connected peer could be the donor. Each call to the stalled one held one of the shard's four transfer permits for 10 s.
- **Fix:** `EntryFetcher::choose_donor` prefers peers that can acknowledge, and a transfer ends when its donor no longer can and another can. After a failed transfer the next one admits any peer, which may have the only intact records.
- **Test:** `StalledDonor.DelaysNoPartition` takes 70 simulated seconds without the fix. The first script recovers in 2 s.
- **Cost:** a donor's brief stall restarts its transfers, which keep the records that they have imported.
