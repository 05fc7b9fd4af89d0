# Bug 462 (open): a control majority restored to before `cluster set-control-nodes`

The `backups` tester found it while testing the fix of bug 437: the control group never resumes, although a member has the whole log.

## Cause

A node creates a replica only from committed metadata. The restored copy of a new control node does not name it, and without a control
quorum it gets no later one. On the older members, `confirm-restore` refuses because a peer's newer metadata names another control node.

## State

No fix was tried. The new node would have to create its learner from the contacts that its peers report, and the refusal would have to
end once the node's control replica has caught up to that membership. Take a new backup after each change of the control nodes.

## Test

`test_462_control_group_restored_before_move.py`, an expected failure.
