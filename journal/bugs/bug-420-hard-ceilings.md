# Bug 420: hard ceilings

**Found by** reading the documented limits. It has three cases.

## A lost range blocks moves and refills

- **Symptom:** if no member had an intact copy of one range, `partition move` and a decommission waited until retention removed it. A wiped member was
  not refilled either, so all later records had one copy less.
- **Cause:** a state transfer stopped at the donor's damage, and the check before a removal read every record.
- **Tried and undone:** a state transfer asked each other member what it held there. If all answered that no read, parity or saved page restored the range,
  it stored an empty segment and continued behind it. That lost data twice ([166](bug-166-refill-skips-last-copy.md)), so a refill waits again.
- **Kept:** the index of a damaged file gets a point at the next intact block, since a read otherwise starts before the damage. And two replicas
  whose last record is damaged on both now compare as unknown, as one with local damage always did.
- **Test:** `tests/process/damage/test_move_with_lost_range.py` has the expected failures, for both layouts.
- **Also tried and undone:** the check before a removal skipped such a range too. An independent test twice made a recoverable range count as lost, and the move
  then deleted its last bytes. That is worse than the wait, so a move still waits. A fix must first archive the departing replica.
- **Open:** a replica whose own damage directly follows a lost range does not repair it, because the two ranges merge and a repair starts at the front.

## One topic stops a whole mirror

- **Fix:** a following mirror continues without a topic that has diverged or cannot be copied. It reports that as its `problem`, and exits with 1 once no other topic is left.
- **Second fix:** an unavailable partition kept all topics from starting. After a session has failed, `TopicProber` lists the offsets of each topic on both sides, and the next
  session omits those that fail. A thread repeats that probe, and a new session includes a topic that has returned.
- **Third fix:** a session failed only after its retries in the target had used up `--timeout`, often twice in a row, so the other topics waited for one to two minutes.
  With `--follow` and several topics, those retries now last 3 s. A longer outage of a target partition therefore costs a new session.
- **Cost:** up to 5 s for each unavailable topic before the others start. The lag of all topics is null meanwhile. A source partition that fails during a session
  still pauses the copying of all commits and settings until the next one.
- **Test:** `tests/process/mirror/test_mirror_with_failed_topic.py`.

## The producer table

It is open. The table is replicated state, and evicting a producer earlier could append its retry twice, so the refusal stays.
