# Bug 416 (open): clients hang after a restore

The old-disk campaign found it: connections to a restored node hung until the clients' own timeouts.

## Cause

After a power loss, a node resets the connections that its file `client-endpoints` lists. A restore replaces that file. The test confirms it:
an idle connection is reset after a power loss, and not after a power loss with a restore.

## State

No fix was tried. The list would have to outlive both the machine and its disk, so peers would have to keep it, with a new message.
That cannot help if every node is restored. Other nodes already move the clients that they can reach; docs/operating/silent-nodes.md lists the rest.

## Test

`tests/process/producers/test_client_hangs_after_restore.py`, an expected failure.
