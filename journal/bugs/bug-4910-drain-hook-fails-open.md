# Bug 4910: the chart's hook let a pod stop without a permit

- **Cause:** `node drain` repeated its polls after any transient error, but not its first request. The kubelet stops the container after any exit of the hook.
- **Fix:** The first request is repeated too, until `--timeout`. A loop in the hook would also have waited for a node that was never registered.
- **Test:** `test_hook_waits_while_no_name_resolves`.
