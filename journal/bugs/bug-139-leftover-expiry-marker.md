# Bug 139: a leftover expiry marker made intact replicas delete records

**Found by** an independent test. After a restore over existing files, one node had an `.expired` file and lacked its first segment. It repaired
nothing, `cluster verify` passed, and its peers deleted their copies in their next state transfers.

**Cause.** Boot raised the stored start to the marker for good, and peers took that start for committed retention.

**Fix.** A replica reports the start of its applied state to state transfers and to `cluster verify`, so a marker can delete nothing elsewhere.
Once the replica has caught up, the offsets that only the marker explains become damage, and are repaired.

**Tests.** `tests/process/topics/test_leftover_expiry_marker.py`, `ExpiredFiles.ThatOnlyALeftoverMarkerExplainsAreDamage`.

**Cost.** A replica whose own transfer has deleted expired records is no donor for them until it has caught up.
