# Bug 232: recover-metadata lowered the format floor below a topic's format

An independent test found it on real processes.

## Cause

The merge adopted the copy's format state without the checks of a revert.

## Fix

It keeps the higher level, floor and topic versions. If a node of the copy has a release that lacks them, it keeps the copy's
state and lowers every topic to it.

## Test

`tests/process/restore/test_recover_metadata_format_floor.py`.

## Cost

A lost `upgrade revert` must be repeated.
