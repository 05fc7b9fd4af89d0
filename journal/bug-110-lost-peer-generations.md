# Bug 110: a node without peer-generations.frame accepted the original of a cloned disk

It was a documented restriction. The regression test shows it on real processes: an offset that the clone had acknowledged is used
again.

## Cause

A missing or damaged file counted as empty, and the node's replicas stayed fresh.

## Fix

A commit in a group with peers implies that the file was written. A boot that finds such a commit and no file discards its proofs,
so its replicas must hear the other members, which know the clone. That needs format 4, where every peer has a generation.

Attesting that node removes the protection. With five members, it can also become fresh without hearing the clone, and then does
not refuse the original itself.

## Test

`test_110_original_of_clone_without_generations.py`.

## Cost

Such a boot counts as a reboot.
