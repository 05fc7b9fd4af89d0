# Bug 148: KafkaJS reports success for records that it never resends

- **Found by** an independent test.
- **Symptom:** A node stops during a `send()` of KafkaJS 2.2.4 to several leaders. The call succeeds without that node's records.
- **Cause:** `sendMessages.js` assigns the records to leaders anew for each attempt, and skips every broker that has answered an earlier one.
- **Fix:** Metadata gives such a producer one leader for all partitions, which forwards. An attempt is then one request, and its
  failure repeats all records. The node depends only on the client ID, because of the check of [bug 204](bug-204-two-connections-order.md).
- **Rejected by reading the client:** Giving the stopped node's ID another address, or changing all racks so that the client replaces
  its broker objects. It keeps the object of its seed broker, and it moves records without a key to other partitions in each attempt.
- **Test:** `tests/process/producers/test_kafkajs_drops_retried_partition.py`.
- **Cost:** Most of its batches are forwarded, and one node carries all producers of a client ID. Other clients that look the same get
  that leader too, until they send another kind of request. A retry can duplicate the records of all partitions of the call.
- **Second fix:** An independent test found that a refresh of the metadata brought back several leaders. KafkaJS sends ApiVersions only on
  its first connection, and the rule required that request. It now applies to every connection without a software name.
- **Third fix:** With `idempotent: true`, an independent test lost 6 records without keys in 8 crashes. An independent test lost 25 and 39
  with keys in plain drains, with two calls in progress. After any error, KafkaJS takes back the sequences of the whole request, also those
  of its stored batches. The next request uses them for other records. Apache Kafka compares only the sequences
  (`ProducerStateEntry.findDuplicateBatch`), and so did vrlog. With another record count, the producer got a sequence error instead.
  The primary now reads the stored batch and compares keys, values and headers (`DuplicateChecker`). It appends other records if they start
  at the producer's last batch. An independent test's script then lost none of about 9,000 records, in two runs.
  The test is `tests/process/producers/test_idempotent_kafkajs_without_keys.py`.
- **Rejected by reasoning:** An error for other records would be permanent, because KafkaJS never asks for a new producer ID. The CRC covers
  timestamps that KafkaJS sets anew for each attempt. A checksum of the records in the replicated state needs a format, and makes every
  replica decompress every batch.
- **Cost of that fix:** Each duplicate reads one batch, and a partition checks one duplicate at a time. A duplicate whose original is
  unreadable gets a retriable error. Speed was not measured.
- **What remains:** Other records that equal the stored ones cannot be told from a retry, and below format 8 expired ones cannot be compared. KafkaJS stores
  records twice when it retries them under other sequences (3 to 6 for each producer in that script).
- **A regression of the third fix,** found by an independent test: After a network outage, an abandoned attempt with another record count was
  stored last. It moved the expected sequence, and all three producers got sequence errors for good. If the last two batches of a producer have the
  same base sequence, its next may now start at any later one. Only a producer that reuses sequences loses that check. In the test's script all
  producers then continued, each with 5 duplicates from the abandoned attempt, which 1.4.0 did not store. The test is
  `test_producer_continues_after_abandoned_attempt`.
- **Fourth fix,** after a review of the third: The search for a batch older than its producer's last five (`DuplicateSearch`) compared only the
  sequences. With raw requests, other records got the offset of the stored ones, and were not stored. It was not shown with KafkaJS itself. The
  search now makes the same comparison as the primary (`compare_batches`), and continues behind a batch that differs. Without an equal one, the
  answer is error 45. A connection keeps a reference to each idempotent batch until its result; speed was not measured. The test is
  `test_search_beyond_the_last_five_batches_compares_records`.
- **Fifth fix, for expired originals:** From format 8 a producer's window holds the CRC of each batch, 20 bytes in all. If the original has
  expired, a batch is a duplicate only with that CRC, after the same log append time is stamped on it. A retry of KafkaJS has new timestamps, and
  is then stored again. So is a retry whose topic has changed its codec meanwhile. The CRC of only the last batch would be smaller, but
  KafkaJS with two calls in progress also reuses earlier sequences. An error or a second copy for every such batch would hit the true retries of
  other clients. A revert rewrites the rows that have CRCs. The tests are `ExpiredOriginals.*`.
