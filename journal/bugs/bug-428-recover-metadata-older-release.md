# Bug 428: recover-metadata aborted its node beside an older control node

An independent test found it on real processes.

## Cause

The node encoded its metadata at the peer's highest format version, under a CHECK.

## Fix

`offer_metadata` refuses while a connected control node lacks the format floor of the metadata.

## Test

`tests/process/restore/test_recover_metadata_older_release.py`.

## Cost

None.
