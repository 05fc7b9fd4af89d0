# Bug 1241: salvage omits a committed transaction that the survivor has in a range file

The fix of [1234](bug-1234-transfer-drops-values-before-successors.md) caused it. 1.6.0 omits those records as part of 1205.

- **Found by** an independent test: a member stopped inside a transaction, which committed and lost its marker in a pass. The peers were lost after the member had copied their range files.
  The copy had 0 of the 50 committed records, and listed the transaction as undecided.
- **Cause:** salvage prefers the kept segments, whose transactional batches need a marker. Nothing read the file for those offsets.
- **Fix:** a range file has only committed records. So the survivor clears the transactional bit of each batch of which any of its files has a record, also if its replica cannot run. The reply keeps its format.
  The comparison of two survivors' histories ignores that bit. Taking those offsets from the file instead would drop the old values of other producers, which is 1234.
- **Test:** `TransactionOfASurvivor.*`, for a commit and an abort.
- **Cost:** salvage also reads the range files that overlap transactional batches in a survivor's segments.
- **Left:** a batch stays undecided, and is reported so, if compaction has removed all of its records or only another survivor has the file. The `vrlog` command of 1.6.0 can take a cleared bit for a fork, and
  then asks for `--from-node`.
