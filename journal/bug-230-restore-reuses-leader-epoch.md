# Bug 230: a confirmed restore used a lost leader epoch again

The `recovery` tester found it: OffsetForLeaderEpoch did not show the truncation.

## Cause

The primary raised its epoch only up to the known one, and served meanwhile.

## Fix

A restored replica sets its own minimum leader epoch 10,000 above the highest one that it knows. As primary it raises the epoch
before its first append, with the command that format 4 has for recreated topics. My first version did that only at the
confirmation, and the test failed once: two confirmed members can make the third one the primary.

The minimum is not stored, and a member that was not restored has none. If such a member lags and becomes the first primary, an
epoch can still be used again, as it can below format 4.

## Test

`test_230_restore_reuses_leader_epoch.py`.

## Cost

Each restore uses up 10,000 of about two billion epochs.
