# Bug 515: `node upgrade` closes a connection whose CreateAcls is in progress

- **Found by** the `access` tester.
- **Symptom:** A request for 1,000 users was closed after 15 s, with 154 to 182 of them created.
- **Cause:** The takeover waits 15 s for a connection. The predecessor also searched for the control primary at each change.
- **Fix:** With the fix of [bug 310](bug-310-takeover-ignores-revocations.md) alone, 757 users were created before the close. A
  CreateAcls that has held up a takeover for 4 s now starts again in the successor. DeleteAcls and AlterUserScramCredentials
  would get another response there, so they answer their remaining elements with `REQUEST_TIMED_OUT`.
- **Test:** `tests/regressions/test_515_takeover_cuts_acl_request.py`.
- **Cost:** The client has to repeat those elements.
