# Bug 508: `vrlog produce` refuses lines over 1 MB

- **Found by** comparing the command with the limits of topics.
- **Symptom:** a line of 2 MB was refused for a topic that accepts it.
- **Cause:** the limit was a constant.
- **Fix:** the limit is the topic's `max.message.bytes`. The bug's other item, the reserved group IDs that start with `@deleted:`, stays as
  the upgrade step of 1.4.0: that release stores its undo copies under them.
- **Test:** `tests/process/producers/test_produce_long_line.py`.
- **Cost:** none.
