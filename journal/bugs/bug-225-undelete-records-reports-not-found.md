# Bug 225: `partition undelete-records` restores the records and answers `not_found`

- **Found by** an independent test.
- **Symptom:** Both backups paused for 2 s during the command. It answered 404, and the records were back.
- **Cause:** That of [bug 144](bug-144-repeated-record-deletion.md): the second execution found nothing to restore.
- **Fix:** The same. The answer is now `timeout`.
- **Test:** `DeposedPrimary.DoesNotAnswerNotFoundAfterItsUndeleteCommits`.
- **Cost:** None beyond that of bug 144.
