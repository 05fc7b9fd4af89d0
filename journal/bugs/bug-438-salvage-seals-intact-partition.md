# Bug 438: salvage sealed a partition whose majority was intact

An independent test found it on real processes.

## Cause

The check counted the members that are in sync with a primary, so a group that waited for `attest-disk` had none.

## Fix

It counts each member whose node is not down and does not report a learner or a lost checkpoint.

## Test

`tests/process/salvage/test_salvage_seals_intact_partition.py`.

## Cost

A running majority that can never serve for another reason needs `--force`.
