# Bug 234: dump-archive omitted the rest of a damaged segment

An independent test found it: one flipped bit hid all 20,000 records.

## Cause

The command stopped at the first damage of each file, and used no parity.

## Fix

It uses the reader of [bug 132](bug-132-salvage-correctable-block.md), continues behind a damaged frame of `entries`, and prints
each gap. In segment layouts 1 and 2 it continues at the next point of the index, if there is one.

## Test

`tests/process/salvage/test_dump_archive_after_damage.py`.

## Cost

None.
