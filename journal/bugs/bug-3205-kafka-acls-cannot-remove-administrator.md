# Bug 3205: `kafka-acls` can create an administrator, but cannot remove one

- **Found by** an independent test.
- **Cause:** `administer` on the cluster equals ACLs on the cluster, topic `*` and group `*`, and a deletion had to name all of them. The tool sends one request for each resource.
- **Fix:** a grant is revoked if each of its ACLs is deleted or is provided by a grant that stays. The tool creates the grants on topic `*` and group `*` first, so they stay. A refused removal of ALL changes nothing, and its message names the order and `vrlog user revoke`.
- **Test:** `UserAdmin.RemovesAnAdministratorWithOneRequestForEachResource`.
