# Bug 2231: a second `topic undelete` makes a consumer replay an idle partition

- **Found by** an independent test: a librdkafka 2.14 consumer started at the end of an undeleted topic. After another deletion and undelete without an append, it read all 100 earlier records.
- **Cause:** ListOffsets gave it the epoch that the first undelete had raised by 100. The log drops that epoch, which has no records, and `is_foreign_epoch` then takes it for another topic's.
- **Fix:** With a `min_record_epoch`, exactly the lower epochs are foreign, because each undelete after another topic of that name raises it. Without one, the rule applies only to a topic that has shared its name or was renamed.
- **What remains:** A shared or renamed topic without a `min_record_epoch`, which takes an undelete below format 7 or a revert below it. Keeping the empty epoch would cover that, but needs a format.
- **Tests:** `SecondUndelete.*`.
