# Bug 143: the settings that salvage copied deleted the salvaged records

An independent test found it: 176 of 500 records remained after three seconds.

## Cause

The copy can be larger than the source, so `retention.bytes` deleted a part. A shorter retention that was still in its delay
applied at once. `min.insync.replicas` of five replicas made the creation fail.

## Fix

The new topic gets the enforced `retention.ms`, and neither `retention.bytes` nor `min.insync.replicas`. The report names the
omitted settings. Applying them after the copy was rejected, because it only postpones the deletion by five minutes.

## Test

`tests/process/salvage/test_salvage_copied_settings.py`.

## Cost

The operator sets `retention.bytes` of the new topic.
