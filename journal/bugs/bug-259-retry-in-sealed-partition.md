# Bug 259: a sealed partition refuses the retry of a batch that it has stored

- **Found by** a comparison of the documents. docs/guarantees.md promises that a retry gets its original offset.
- **Symptom:** After a seal, the retry gets `POLICY_VIOLATION`. An application that then writes the record to the salvaged topic can have it twice.
- **Cause:** The refusal is deliberate. [An earlier version](../design/seal.md) answered the retry with its offset, and so acknowledged a record that the salvaged copy lacked.
- **Fix:** The partition claims only what it knows. A batch that every member had stored before the primary knew of the seal is in every salvage,
  because a sealed backup acknowledges nothing to a primary without the seal. Its retry gets its offset. The retry of any other batch that may be stored gets
  `REQUEST_TIMED_OUT`, which means "perhaps stored". Only a new batch gets `POLICY_VIOLATION`.
- **Rejected by reasoning:** Storing the survivor's commit offset with the seal. A salvage can run without the control group, and with other survivors than the seal had.
- **Cost:** The bound is in the primary's memory. After a restart, or on another primary, such a retry times out until the producer gives up.
- **Test:** `tests/process/producers/test_retry_in_sealed_partition.py`; `IdempotentProducer.SealedPartitionAcknowledgesOnlyWhatEveryMemberHadBeforeTheSeal`.
