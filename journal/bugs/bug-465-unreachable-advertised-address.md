# Bug 465: `node upgrade` applies an unreachable peer address

- **Found by** an independent test.
- **Symptom:** The upgrade of node 1 succeeded with a wrong `peer_advertised_address`. It became the control primary again, node 2 could not
  register, and the upgrade that would correct the address got no permit because node 2 was down.
- **Cause:** The successor catches up over connections that it opens itself, and the preflight probed only the old address.
- **Fix:** If the address or the port has changed, the preflight probes the advertised address, while it listens on a new port itself. It does so only if the
  running process has answered at the old one, so a machine that cannot reach its own address, or a node that is down, is not refused.
- **Test:** `tests/process/producers/test_unreachable_advertised_address.py`.
- **Cost:** An address that only other machines can reach needs a restart. One that only this machine reaches passes; correct it, or one that a restart
  has applied, with a restart, which needs no permit.
