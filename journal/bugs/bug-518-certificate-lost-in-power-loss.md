# Bug 518: a power loss undid `vrlog cert`

- **Found by** an independent test.
- **Symptom:** A renewed certificate was the old one again. Also, a node on a device with 16 KiB sectors exited with 1 and "Invalid
  argument", and a batch of two gzip members was refused.
- **Cause:** `cli::replace_file` did not sync the directory.
- **Fix:** It does. The write error now names the 4 KiB and is a refusal; only the test's script checks that, because it needs a recent
  kernel. The gzip refusal stays and is documented, because librdkafka reads only the first member.
- **Test:** `tests/process/security/test_certificate_lost_in_power_loss.py`.
- **Cost:** One directory sync for each file that a command writes.
