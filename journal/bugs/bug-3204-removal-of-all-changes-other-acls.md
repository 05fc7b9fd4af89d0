# Bug 3204: removing an ACL for ALL lifts a separate denial, or leaves rights

- **Status:** fixed from format 9. Below it, no removal leaves or widens a right with status 0 in the reported cases, but one can take more than Kafka's does.
- **Found by** an independent test that compared `kafka-acls.sh` with Kafka 4.4.
- **Cause:** ALL is stored as its parts, so the grants do not show which ACL added a part.
- **Fix at format 8:** a filter for ALL that finds only some parts fails, and names them. DENY ALL is refused beside a denial of one part, and the reverse. ALL is removed from a resource wholly or not at all.
- **Rejected:** removing the remaining parts, which withdraws separate grants; refusing every removal of DENY ALL, which breaks a plain lock-out; a redundant grant as a marker, which gives an old field a second meaning.
- **Fix at format 9:** ALL is the right `kAll`. On the cluster it has Kafka's scope, so it needs no ACL on topic `*`. A revert stores its parts, and is refused only for a right on the cluster whose parts would allow more.
- **Older grants:** Kafka's rule alone would let `--remove --operation All` succeed and leave an ALL that was added before the finalize. `User::has_only_acls` says that a user has no such grant. For other users, a complete set of parts still counts as ALL.
  The node that has mapped the ACL sets it, because a node that has not seen the finalize still sends parts. A flag in each grant would have changed the identity of grants. Merging parts at the finalize would have made the removal of READ by name do nothing.
- **Tests:** `UserAdmin.RemovalOfAllFailsWhileSomeOfItsOperationsRemain` and `DenialOfAllOverlapsNoOtherDenial`. From format 9: `RemovalOfAllKeepsASeparateGrant`, the four tests after it, and `test_right_all.py`.
- **Cost:** For the other users, `--remove --operation All` for a user that has only single operations fails, where Kafka succeeds and removes nothing. At format 9, an operation that vrlog grants only in a set, such as DELETE on a topic, is refused beside ALL too.
