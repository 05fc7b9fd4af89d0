# Bug 515: `node upgrade` closes a connection whose CreateAcls is in progress

- **Found by** an independent test.
- **Symptom:** A request for 1,000 users was closed after 15 s, with 154 to 182 of them created.
- **Cause:** The takeover waits 15 s for a connection. The predecessor also searched for the control primary at each change.
- **Fix:** With the fix of [bug 310](bug-310-takeover-ignores-revocations.md) alone, 757 users were created before the close.
  Starting the request again in the successor was built and removed: an independent test showed that it restores a user who was
  deleted meanwhile. Waiting 65 s failed, because a successor waits only 30 s for a message. A large request now changes up to 16
  users at a time, and the takeover waits 25 s. After 14 s the request answers its remaining elements with `REQUEST_TIMED_OUT`.
- **Test:** `tests/process/security/test_takeover_cuts_acl_request.py`.
- **Cost:** Such a request prolongs `node upgrade` by about 14 s at most. From 100 changes on, only those of one user keep their order.
