# Bug 4243: the leases turned ordinary faults into outages

- **Found by** an independent test of the fixes of 1215, 1216 and 1913. 1.6.0 does not have it.
- **Symptom:** After a clean shutdown of three machines of which one stayed off, or after the death of a partner's machine, `attest-disk` was refused for 610 s.
- **Cause:** A machine that is off is as silent as one that is cut off, whose [lease](../design/proof-leases.md) must expire first.
- **Fix:** Only the operator can tell them apart, with `attest-disk --stopped-node ID`. The refusal and `cluster status` name the option.
- **Not fixed:** The plain command is still refused, for the whole node. A group also waits if a partner's process restarts while the other partner reboots.
  The new process cannot know whether that partner ended the pairing while it was down and was then restored ([1215](bug-1215-returning-disk-revives-pairing.md), [1216](bug-1216-restore-after-attested-pairing.md)). No fix of that was tried.
- **Tests:** `*StatedToBeStopped`, and the expected failure `RebootAfterLongAbsence.SurvivesARestartOfThePartnersProcess`.
