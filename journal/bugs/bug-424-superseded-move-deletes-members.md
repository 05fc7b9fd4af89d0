# Bug 424: a superseded move deletes its learners, and then commits them as members

- **Found by** an independent test.
- **Symptom:** a move to [1,4,5] was proposed while one backup was down and the other in a state transfer. Two more moves dropped
  4 and 5, which deleted their replicas. The first move then committed, and the partition never served again.
- **Cause:** a dropped replica was deleted after 3 s of `StartView::is_serving`. That flag counts a backup in a state transfer as
  acknowledging, so it did not mean that earlier proposals were decided.
- **Fix:** the replica also waits until the primary has committed the head that it had at the end of those 3 s, which works with a
  primary of any release. A primary clears the flag while a `kReconfigure` entry is uncommitted, which protects replicas of older
  releases. It also delays the other users of the flag: a new incarnation, the refill of an unusable replica and the archiving of
  a fork.
- **Test:** `SupersededMove.LearnersKeepReplicasWhileItsEntryCanCommit`.
- **Cost:** a dropped replica keeps its disk space for as long as its group cannot commit.
