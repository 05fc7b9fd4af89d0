# One flush under power cuts, and with a disk for each node

## The questions

On one machine, all nodes share a disk and a page cache, so these stay open:

1. Does [one flush](../design/one-flush.md) lose an acknowledged record, or need an operator, when a machine drops its unsynced writes?
2. Is the shared disk why an append takes 2.3 times the roofline?

Three servers and one client answer both.
