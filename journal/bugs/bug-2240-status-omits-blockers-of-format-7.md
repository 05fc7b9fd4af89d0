# Bug 2240: at format 9, `upgrade status` omitted what blocks a revert to format 7

- **Found by:** an independent test. No release has it.
- **Symptom:** after a finalize from 7 to 9 and one transaction, the status listed no blocker. The revert then failed, but had already taken the cluster to format 8.
- **Cause:** a group reported only what blocks the next lower format, and nothing in a group blocks format 8.
- **Fix:** a group at format 9 reports what blocks format 7. `get_blocker_version` tells both sides to which targets a report applies, so a revert to 8 ignores it.
- **Tests:** `Format9Revert.BlockerOfAGroupRefusesOnlyTargetsBelowFormat8` and `test_status_at_format_9_names_the_transactions_that_block_format_7`.
  `test_revert_race.py` expected the level 8 that the refused revert left. It starts at format 8, where its race is.
- **Cost:** a group at format 9 sends a report when that blocker changes, as one at format 8 does. A blocker that arises during the first step still leaves the cluster at 8.
