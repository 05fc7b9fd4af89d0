# Bug 5266: each page of ListTransactions repeats its filter

Open. The fix of 5205 caused it, and no release has it.

- **Found by** an independent test of that fix.
- **Symptom:** with 90,000 transactional IDs in one coordinator partition, a listing with 49,000 producer IDs in its filter took 5.3 to 6.7 s, against 0.03 s on 1.6.0. The p50 of that node's appends rose from 0.5 to 20 ms
  meanwhile. With 10,000 it took about 1 s, and with one under 0.1 s. The answer is right.
- **Cause,** from the code: `TransactionListing::query_page` encodes the whole request for each page of 256 rows, and the coordinator builds a set of its producer IDs each time.
- **Proposed fix:** send no producer IDs with a page, and filter the rows in the handler. It was not tried.
- **Test:** None yet.
