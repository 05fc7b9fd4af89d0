# Bug 1940: a promotion passes just after a following mirror has connected

With four producers running, `topic promote` without `--force` succeeded 3 s after a restart of the mirror. A session compares the two
sides at its start and again a few milliseconds later. An unchanged source end between those counted as a stopped source until the next
comparison, and every error of the source starts a new session.

A following mirror now reports a growing source until its comparisons span `--sync-interval`, and `promote` waits for that. Comparing with
the previous session's stored end would miss a reconnection that is as short. A mirror without `--follow` is unchanged: it is the step
after the producers have stopped.
