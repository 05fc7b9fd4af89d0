# Bug 259: a sealed partition refuses the retry of a batch that it has stored (open)

- **Found by** a comparison of the documents. docs/guarantees.md promises that a retry gets its original offset.
- **Symptom:** After a seal, the retry gets `POLICY_VIOLATION`. An application that then writes the record to the salvaged topic can have it twice.
- **Cause:** The refusal is deliberate. [An earlier version](../design/seal.md) answered the retry with its offset, and so acknowledged a record that the salvaged copy lacked.
- **Why it is not fixed:** The partition does not know what a salvage has copied. Only the lost majority may have had the batch at that time, and
  the copy may be in another cluster. A refusal can cause a duplicate, and a success a loss. That is a trade-off and no proof: without any salvage
  the original offset looks safe, and no such fix was tried.
- **Test:** `tests/process/producers/test_retry_in_sealed_partition.py`, an expected failure.
