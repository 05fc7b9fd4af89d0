# Bug 527: with a `wal_size` of up to 2 MiB, salvage seals the partition and then always fails

- **Found by** an independent test.
- **Symptom:** `MessageTooLarge: batch size=255567 exceeds max.message.bytes=244128`, after the seal.
- **Cause:** salvage packed batches of 256 KiB. No request reports the lower limit that the size of the target's WAL sets.
- **Fix:** a refused batch is halved, with the same first sequence, and the later ones keep the smaller size.
- **Test:** `tests/process/salvage/test_salvage_with_small_wal.py`.
- **Cost:** any other final refusal is reported only after the halving has reached one record.
- **Second fix:** an independent test found the same with a `max_request_size` below 256 KiB. Salvage now reads that limit before the seal.
