# Bug 4771: a confirmed restore waits for the next view (open)

- **Symptom:** In 2 of 4 runs under load, `confirm-restore` reached three restored nodes in quick succession, the last 2 ms after a view change had begun. The groups waited 10.5 s.
- **Cause,** from logs and from reading the code: the view change that began before its primary was confirmed does not complete.
- **Test:** None yet.
