# Bug 3204: removing an ACL for ALL lifts a separate denial, or leaves rights

- **Status:** no removal leaves or widens a right with status 0 in the reported cases. A removal can still take more than Kafka's does.
- **Found by** an independent test that compared `kafka-acls.sh` with Kafka 4.4.
- **Cause:** ALL is stored as its parts, so the grants do not show which ACL added a part.
- **Fix at format 8:** a filter for ALL that finds only some parts fails, and names them. DENY ALL is refused beside a denial of one part, and the reverse. ALL is removed from a resource wholly or not at all.
- **Rejected:** removing the remaining parts, which withdraws separate grants; refusing every removal of DENY ALL, which breaks a plain lock-out; a redundant grant as a marker, which gives an old field a second meaning.
- **Remaining:** ALL beside a separate ALLOW of one part loses that part when either is removed. Denials of every part by name count as DENY ALL. Kafka's results need a right `kAll` of its own, and so a new format.
- **Tests:** `UserAdmin.RemovalOfAllFailsWhileSomeOfItsOperationsRemain` and `DenialOfAllOverlapsNoOtherDenial`. `RemovalOfAllKeepsASeparateGrant` is the expected failure.
- **Cost:** `--remove --operation All` for a user that has only single operations fails, where Kafka succeeds and removes nothing.
