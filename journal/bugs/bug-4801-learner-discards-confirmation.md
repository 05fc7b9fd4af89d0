# Bug 4801: a group never resumes if a restore takes its majority but not its primary

- **Found by** `RestoreBeforeMove.*Majority*`, in 8 of 13 seeds. Its process test had passed, probably because it confirmed in a lucky moment.
- **Symptom:** Two of three members were restored, one to a time before it had a replica. The third stayed primary without a majority. The status
  named no command, and the group stayed unavailable.
- **Cause:** The new learner followed that primary, and counted this as a working view. It therefore asked for no confirmation, and by reading would
  have discarded one. Only a serving primary can promote it.
- **Fix:** `is_local_member_lost` no longer depends on whether the learner follows a primary. It already requires that no peer serves and that
  the fresh members are no majority. Such a learner has no working view.
- **Test:** `LearnerOfLostMember.AcceptsConfirmationBesidePrimaryWithoutMajority`.
- **Cost:** A wiped member also mentions `confirm-restore` while another is merely down, as it does without a primary. A confirmation takes effect
  only once every member is connected.
