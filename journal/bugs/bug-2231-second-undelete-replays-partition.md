# Bug 2231: a second `topic undelete` makes a consumer replay an idle partition

Open.

- **Found by** an independent test: a librdkafka 2.14 consumer started at the end of an undeleted topic. After another deletion and undelete without an append, it read all 100 earlier records.
- **Cause:** ListOffsets gave it the epoch that the first undelete had raised by 100. The log drops that epoch, which has no records, and `is_foreign_epoch` then takes it for another topic's.
- **Proposed fix:** Apply that rule only if another topic has had the name, which needs a proof that the mark is set in every such case. Or keep an empty epoch that `RaiseEpochCommand` started, which needs a format.
- **Test:** `MinLeaderEpoch.SecondUndeleteOfAnIdlePartitionTruncatesNothing`.
