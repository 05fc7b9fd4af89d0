# Bug 4252: a member that stopped inside a transaction cannot rebuild a range file

1.6.0 deleted those records altogether (1202).

- **Found by** an independent test: the transaction aborted, a pass removed its marker, the peers lost a range file, and the member returned by a state transfer. Each rebuild ended with another checksum.
- **Cause:** `RangeRebuilder::is_visible` took a transaction without a marker for committed, so its records removed live keys. The producer's next marker behind the gap could decide it too.
- **Fix:** a transaction that is open where the segments end is undecided. The rebuild tries each combination of outcomes, and the checksum decides.
- **Test:** `CompactedTransaction.RebuildsAFileWithoutTheMarkerOfAnAbortedTransaction`.
- **Cost:** a rebuild that fails reads its input up to 64 times. Beyond six undecided transactions, the others count as committed; if that is wrong, the records stay for salvage.
- **Open:** an independent test showed that remainder with eight producers, of which only the highest ID aborted. `CompactedTransaction.RebuildsAFileWithoutTheMarkersOfSevenTransactions` is the expected failure.
  No fix has been tried. An intact listed file with a transaction's offsets could decide it, or the 64 attempts could go by increasing number of aborts.
