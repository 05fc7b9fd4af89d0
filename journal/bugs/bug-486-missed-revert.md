# Bug 486: a node that missed a revert could not talk to peers that were rolled back

- **Found by** an independent test.
- **Symptom:** Node 3 was down during a revert from 7 to 6, and nodes 1 and 2 returned to 1.4.0. If node 1 then failed or rebooted, nothing was served
  although node 3 ran. Its peers logged `invalid_peer_frame`.
- **Cause:** Node 3 sent every frame at format 7, and learned of the revert only from the control group, which needed its vote.
- **Fix:** After a handshake below its floor, a node asks that peer for its report. Newer metadata with a lower floor proves a revert. The node then logs
  `revert_missed`, and sends its messages at that floor until its own metadata is as new. Nothing durable changes. Frames on the request lane
  never exceed the version of the peer's last handshake, so that the query gets through.
- **Rejected by reasoning:** Lowering the version after the handshake alone would let a release that is too old, on a backup from before a finalize, take part in
  view changes. Copying the peer's metadata needs an operation that 1.4.0 lacks.
- **Test:** `tests/process/upgrades/test_missed_revert_beside_rolled_back_peers.py`.
- **Cost:** One call for each connection of such a peer.
- **Second fix:** An independent test showed that a peer which had joined meanwhile was not asked. It now is. Only that test's script covers this case.
