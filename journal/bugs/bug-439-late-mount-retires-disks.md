# Bugs 439 and 440: an intact disk counts as restored after its node has booted on another

Two independent tests found them. A node boots once on empty mount points (439) or on a backup (440), and registers. That retires its
disks. When they are back, they count as restored, and a group with two such members waits for `confirm-restore`. Nothing is lost.

## What is fixed

A node whose data directories are all empty exits with status 1 if `/etc/fstab` has an unmounted `nofail` entry for one of them. That is the set-up of
`docs/operating/disks.md`, and the packaged service then retries until a disk is mounted. The second test of `test_439_*.py` shows it. A new node whose
listed disk is absent needs that entry removed.

## What stays open

Other ways of mounting, and 440. Both have an expected failure. Letting a retired disk return as merely unproven would end the waits, and was rejected by reasoning:

- A block image of a disk that was replaced looks like that disk. Its sole replicas would then reuse offsets, where today they wait.
- A backup can have acknowledged records as the same members, after `confirm-restore` or a view change with all members. The original is then the old copy, and
  nothing durable says so. A safe fix would record that in the control group before a restored replica acts.
