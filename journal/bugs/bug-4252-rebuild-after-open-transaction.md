# Bug 4252: a member that stopped inside a transaction cannot rebuild a range file

- **Status:** open, without a test. 1.6.0 deleted those records altogether (1202).
- **Found by** an independent test: the transaction aborted, a pass removed its marker, the peers lost a range file, and the member returned by a state transfer. Each rebuild ended with another checksum.
- **Cause:** `RangeRebuilder::is_visible` takes a transaction without a marker for committed, so its records remove live keys.
- **Proposed fix:** try both outcomes for a transaction that is open at the first compacted batch. The checksum decides.
