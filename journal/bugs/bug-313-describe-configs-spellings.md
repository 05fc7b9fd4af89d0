# Bug 313: any user can stall a node with DescribeConfigs

- **Found by** an independent test.
- **Symptom:** 49,000 spellings of the broker ID gave responses of 65 MB, stalls of 5 to 9 s and view changes.
- **Cause:** names were deduplicated as text, and compared as numbers.
- **Fix:** only the exact ID is described. Each other name gets a short error.
- **Test:** `tests/process/security/test_describe_configs_spellings.py`.
- **Cost:** a padded ID is refused.
