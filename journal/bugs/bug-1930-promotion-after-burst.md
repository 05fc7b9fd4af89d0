# Bug 1930: a promotion accepted a comparison from before the last appends

- **Symptom:** An idle source got a burst, and `topic promote` followed at once. It needed no `--force`, and the copy lacked thousands of records.
- **Fix:** A mirror numbers the comparisons of each session. The call waits until a session has stored two more than it first read, because the next one may have begun already.
- **Rejected:** The start time of a comparison, which needs the clocks of the mirror and the node to agree within milliseconds. Counting changes of the stored lag fails beside a second mirror.
- **Cost:** A promotion beside a following mirror takes one to two `--sync-interval`s. After that mirror's stop it waits until the lag is overdue, and is refused.
- **Test:** `test_comparison_before_the_last_append_permits_no_promotion`.
