# Bug 514: node.confirm_restore ignored dry_run

An independent test found it on real processes.

## Cause

Four operations of the node did not parse their arguments.

## Fix

They refuse any argument, as other operations refuse an unknown one.

## Test

`tests/process/membership/test_node_operations_ignore_arguments.py`.

## Cost

A caller that sent such an argument gets `invalid_argument`.
