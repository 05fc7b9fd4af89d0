# Bug 116: a clone replaces an original that is paused or cut off

It was a documented limit, and `AttestedClone.ResumedOriginalReusesNoOffset` shows its loss. **It is open, because no fix keeps `attest-disk` working.**

## What is safe

A clone that is not attested becomes fresh only after members that intersect every majority have stored [its generation](../design/cloned-disks.md).
They refuse the original, so nothing is lost. `test_replaced_original_forms_no_majority_with_a_lagging_member` checks that for a paused original.
The clone cannot wait for the original instead: one that is cut off looks like the dead machine of a moved disk.

## Proof for an attested clone

A group has the members A, B and C. A2 is another machine with A's bytes. C is cut off from B and A2 throughout.

| Run | Events | Required |
|---|---|---|
| 1 | A's machine fails. Its disk moves to A2, which is truthfully attested. | A2 and B acknowledge a record. |
| 2 | A is cut off. B fails. A and C are connected. | A and C serve: only B has failed, and nothing has rebooted. |
| 3 | A is cut off, and its disk is copied to A2, which is attested. B fails later. A and C are connected. | Not both. |

A2 and B receive the same input in runs 1 and 3, and A and C in runs 2 and 3. In run 3, both pairs therefore acknowledge a record at the same
offset. Only the operator can tell run 1 from run 3, and the attestation is that statement. `cold_start_quorum = "majority"` makes it for every boot.

## Partial checks

None of these was built.

| Check | Why it is no fix |
|---|---|
| Refuse the attestation while the old address accepts connections | That detects a stopped process, but no paused machine and no failed link. |
| Refuse it after a change of address or machine | Run 1 then has no way out, and a clone can keep both. |
| A process that was paused or isolated loses its proof | Run 2 stops. A need not be isolated either: it can reach C all the time, with both cut off from B. |
