# Bug 4251: after an in-place upgrade, franz-go has bug 4217 again

- **Found by** an independent test. After a roll and an abort, a transaction of 12 partitions took 42 s, and its producer was fenced. Release 1.6.0 has it also without a roll.
- **Cause:** the exported `Session` lacks `TransactionTraits`, so a refusal on an inherited connection has no leader hint.
- **Open;** no fix was tried. Exporting the traits needs a format. Without one, a connection that has lost them could be closed after a refusal, or get the hint for every Produce version from 10.
  Both would affect librdkafka and sarama too, and need runs with those clients.
- **Test:** `TransactionProofs.RefusalOfFranzGoHasALeaderHintAfterATakeover` is its expected failure.
