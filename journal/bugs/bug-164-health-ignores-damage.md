# Bug 164: the cluster was healthy while a member lacked nearly all its records

- **Found by** an independent test.
- **Symptom:** A node booted without the segment files of a partition. `cluster status` was healthy and safe 3 s later, and the repair took 29 s.
  After the same fault on each node in turn, 46 of 60 sampled records were on no disk. Release 1.4.0 does the same.
- **Cause:** A replica that voted reported no problem, whatever damage it knew of.
- **Fix:** From its boot on, a replica reports a damaged range as a replica problem. Health, `in_sync_replicas` and permits already follow those, also under a control
  primary of 1.4.0. `/health/ready` waits for the repair of damage that the boot found. A range stops counting once every other member has answered
  that it cannot supply it, and parity has failed. Otherwise a lost range would block every roll.
- **Test:** `tests/process/damage/test_health_ignores_damage.py`.
- **Cost:** A roll waits for a repair, as it does for a refill. It also waits while the only member that may have the range is down.
- **Remains:** Damage that nothing has read yet is unknown. Damage directly behind a lost range merges with it ([420](bug-420-hard-ceilings.md)), and so does not count.
  The in-sync replicas of Kafka's Metadata still say only who stores new appends.
