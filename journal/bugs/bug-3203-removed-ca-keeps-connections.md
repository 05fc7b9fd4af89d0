# Bug 3203: removing a leaked CA ends no peer connection

- **Found by** an independent test: a node with a certificate of the removed CA stored all later records.
- **Cause:** a reload ended sessions only for the names of new revocations.
- **Fix:** a session keeps the keys of its verified chain, and ends at its next input once one of them is revoked or has left the CA file.
- **Test:** `test_peer_with_a_certificate_of_a_removed_authority_is_cut_off`.
- **Cost:** connections between renewed nodes that predate the renewal end too, because nothing proves who holds them. They reconnect at once; a roll before the removal avoids it.
