# Bug 1222: an abandoned DeleteGroups deleted the offsets of a later commit

- **Found by:** an independent test.
- **Symptom:** A deletion was sent while a transaction was open, and arrived after its commit. The committed offset was visible, and then gone. OffsetDelete and OffsetCommit had the same defect.
- **Cause:** A transaction's offsets kept the version of their TxnOffsetCommit, which was below the late request's token.
- **Fix:** Their origin also gets a version when they are stored, in `connection_version`: the update that stores them is the first query of its sender. Tokens are compared with the higher
  of the two. For a plain commit that is still `version`. Release 1.6.0 stores the field unchanged, and reads it only for a member's plain commits.
- **Rejected:** Raising `version` itself: of two open transactions, the first to commit would discard the other's later offset. One version in memory for the whole
  coordinator partition: busy transactions of other groups would outdate every token.
- **Tests:** `TransactionOutcome.AbandonedGroupDeletionKeepsALaterCommit`, `AbandonedOffsetDeletionKeepsALaterCommit` and `AbandonedCommitKeepsALaterCommit`.
- **Cost:** No format changes. Offsets that a primary of 1.6.0 has stored lack the protection.
