# Bug 265: the mirror omits a group whose ID contains U+0000 (open)

- **Found by** the `clients` tester.
- **Symptom:** the target gets no commit of that group, and the mirror exits with 0. By reading, an ID that is not UTF-8 is omitted too.
- **Cause:** librdkafka returns group IDs as C strings, so the mirror asks for the part before that character.
- **No fix was tried.** The mirror would have to list the groups with its own client, which lacks some of the source's security options.
- **Test:** `tests/process/mirror/test_mirror_omits_group_with_nul.py`, an expected failure.
