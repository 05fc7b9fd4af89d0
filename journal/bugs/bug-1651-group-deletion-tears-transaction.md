# Bug 1651: the deletion of a group tore a transaction

- **Symptom:** DeleteGroups and OffsetDelete dropped the offsets of an open transaction, as Kafka does. Its records then committed without them.
- **Fix:** Both are refused while a transaction can still set such an offset. One that a plain commit has replaced does not count, so `group reset` still frees the group.
- **Rejected:** Publishing the offsets after the deletion is right for an open transaction, but brings a group back if the commit was acknowledged and its marker is late.
  A retriable error would make Java's admin client wait for a minute without a reason.
- **Cost:** A deletion can be refused in the few milliseconds between the response to a commit and its marker.
- **Test:** `Transactions.DeletionOfAGroupOrItsOffsetsTearsNoTransaction`.
