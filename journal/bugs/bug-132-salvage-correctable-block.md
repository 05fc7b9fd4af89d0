# Bug 132: salvage omitted a block that its parity could correct

An independent test found it: one flipped bit cost 2,500 of 5,000 records, which the same survivor supplied two seconds later.

## Cause

The replica reported damage at the first failed read. Its repair tried the parity only afterwards.

## Fix

`SalvageReader` reads a directory of segments with no peer and no checkpoint. It corrects blocks, continues behind those that it
cannot correct, and writes nothing, so it also works on a full disk. The replica uses it for each range that its record store
calls damaged. The command skips a range only after two equal answers, because the first read starts a repair that writes to the
file.

## Test

`tests/process/salvage/test_salvage_correctable_block.py`.

## Cost

Each read of a damaged range scans its segment from the start.
