# Rollback after a build derived a different state

## Problem

Digests show that replicas disagree, but not which is right. Rolling back does not help by itself: the
old binary boots from the checkpoint that the defective one wrote. The defective build may also hold
the majority.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The majority's state wins | Wrong exactly when the roll has reached two of three members. |
| Keep the last checkpoint of the old build, and replay | The WAL is a ring, and a canary runs for days. |
| Delete the rolled-back replica and refill it | Copies terabytes, and two at once lose the quorum. |
| Prefer the node that has run the build longest, from cluster metadata | That node may have received the wrong state in a state transfer. |
| Each snapshot carries its origin: the last build, and whether another one has contributed since digests last matched | Chosen. The origin travels with the state. |

A replica of mixed origin that disagrees with a member of pure origin on its own build takes that
member's snapshot through an ordinary state transfer. It keeps its log, records and vote. With no such
member nothing is replaced, because any choice could destroy the right state.

## What went wrong

- A successor released its restart permit as soon as it had caught up, about 110 ms after the grant in
  a local cluster. The first digests were compared 80 to 320 ms after that, so a roll could have reached
  every member unchecked. The release now waits for the comparison.
- The first version never repaired anything: replicas did not report their origin. The simulator has
  no divergent build, and only the test with a patched release showed it.
