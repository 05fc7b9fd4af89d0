# Bug 319: the challenges of both SCRAM mechanisms together revealed unknown names

- **Found by** an independent test, in the fix of [304](bug-304-decoy-challenge-had-fixed-shape.md).
- **Symptom:** With users of two origins, 54 of 100 unknown names had different parameters for the two mechanisms, and no user had.
- **Cause:** Each mechanism selected its parameters by itself. A salt in base 36 also had any first digit, unlike those of the Java client.
- **Fix:** A name selects the pair of parameters of one user. The decoy for a user's absent credential has the parameters of the other one.
- **Test:** `test_both_mechanisms_together_reveal_no_name` in `tests/process/security/test_unknown_user_challenge.py`.
- **Cost:** None. Each distinct pair is equally likely, so a rare one is more frequent among decoys than among users.
