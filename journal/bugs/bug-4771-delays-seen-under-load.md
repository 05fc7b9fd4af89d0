# Bugs 4771, 4772 and 5770: delays that the process tests showed under load

All three come from logs and from reading the code. None has a deterministic test or a fix yet.

| Bug | Evidence | Cause |
|---|---|---|
| 4771 | In 2 of 4 runs, `confirm-restore` reached three restored nodes in quick succession, the last 2 ms after a view change had begun. The groups waited 10.5 s. | The view change that began before its primary was confirmed does not complete. |
| 4772 | Seen once: of five members, one was down, one had returned from an unproven disk, and a third was killed before the second had its proof. | `step_down_unless_eligible` hands over on a heartbeat that still calls the successor eligible. It has no voting quorum either. |
| 5770 | With `failure_timeout` at 60 s, the revert of one idle partition took 120.3 s in 3 of 12 runs. | `Replica::set_format_policy` announces nothing, so a backup's target reaches its primary only with the next idle heartbeat. |
