# Bug 501: new clusters used a format that was not frozen

- **Found by** reading docs/operating/upgrades.md against the README's steps.
- **Symptom:** `cluster init` and `upgrade finalize` chose format 6, which a later build was allowed to refuse.
- **Cause:** 1.4.0 was not in `releases.toml`, so no test held formats 5 and 6 fixed.
- **Fix:** `23166bb` is recorded as 1.4.0, and its binary wrote the golden corpus of both formats. A new cluster of 1.4.0 starts at
  format 6, so the directory of format 5 is reverted before it is filled.
- **Test:** `tests/process/releases/test_golden_corpus.py`, and the roll from 1.4.0 and back in `test_mixed_releases.py`.
- **Cost:** `make test` builds one more release.
