# Bug 5963: a failback stopped behind a transaction marker

- **Cause:** A copy ended at its last record, below the source's marker. After a promotion, a new record took the marker's offset, so the two logs had diverged.
- **Fix:** The mirror copies a gap at the source's end as a commit marker without a producer. It then keeps the offsets of every transactional topic.
- **Resumption** compared the record at the target's last offset. It now searches backwards for the last committed record. Without stored progress it also reads the source behind that record:
  the target's own aborted transaction would otherwise hide the source's records at those offsets.

| Rejected by reasoning | Why |
|---|---|
| A batch without records | Three of the tested clients stall or fail on it. |
| Extending the last record's batch | An aborted transaction can follow after that batch is stored. |
| Skipping offsets at the promotion | The target does not know that the source's remaining offsets hold no record. |

- **Cost:** A following mirror sends a second append when it reaches a marker at the source's end. kafka-python 2.0 delivers that marker as a record, as it does in the source.
- **Tests:** `tests/process/mirror/test_mirror_transactions.py`.
