# Bug 1942: a promotion passed without a comparison

`topic promote` refused only if a stored lag showed a loss. It therefore passed, although records were missing, in these cases:

| Case | Fix |
|---|---|
| The mirror failed before its first comparison, also in a failback | Each partition needs a lag of the topic's current `promotion_count`. |
| A run without `--follow` had stored a lag of 0, and a later mirror failed before its first comparison | A session removes the lags without an expiry time before it contacts the source. Those of a following mirror expire, and removing them would race with its writes. |
| The source had more partitions, and the target had not added them | The lag has the source's partition count. |
| A run without `--follow` ended between its two comparisons | The first comparison counts as a growing source. This case has no test of its own. |

- **Cost:** `--force` is now needed to undo a `demote`, after a mirror of 1.5.0, and once the progress has expired after 35 days. The target cannot tell the first from a failback whose mirror never started.
- **Rejected:** A flag in the topic's state that a mirror sets at its start. It changes a schema, and misses that failback.
- **Tests:** those with `bug(1942)` in `test_promotion_with_lag.py`.
