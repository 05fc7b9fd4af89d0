# The support window

## Problem

1.5.0 could run beside all ten releases. The tests built them and four defective builds one after another. Takeovers, permits, ListGroups
and the freshness rules had branches for single releases, three of them on the release string. Several open bugs needed a peer that cannot be changed.

## Options

| Option | Why not |
|---|---|
| Keep every release | All releases before 1.5.0 can lose acknowledged records, and a mixed cluster has their defects. |
| A lowest *active* format of 5 or 7 | It deletes more code, but a backup from before the finalize would need an intermediate release. |
| A lowest *release string* | Builds of one release can have any version text. Peers already declare their format range. |
| **A lowest `max_format_version` of a peer, 7** | Chosen. Stored data is not affected. |

## Decision

`format::check_support_window` is called for a peer's handshake, on both sides of a takeover, for a restart permit, and for `dev --binary`.
The permit is needed because the probe of an earlier release's preflight succeeds before this build closes the connection.
The channel of the `node upgrade` command is not checked, so that the new command can still roll 1.4.0 to 1.5.0.

A node does not exit when it refuses a peer. One stray node of an earlier release would otherwise stop the cluster.

The simulator's older builds are this code with a lower `max_format_version`. The window applies only to a build whose own maximum is above 7,
so each seed still mixes two consecutive formats and checks that the older build boots after a revert.

## What was deleted

The wait for overflow files before a rollback, their suspension during a takeover, the deletion of witnesses, the members that were ignored because they
could not report generations, the permit rule for a delayed retention, and the ListGroups rule for 1.4.0.

Code that reads what earlier releases *stored* remains: random process IDs in the metadata, checkpoints without a lineage, and the mount check of
a witness below format 4. The overflow marker and `kVersionLimits` remain too, because a cluster can go back through 1.5.0.

Four more places named an earlier release, and are reachable without one. A `kSetFormat` entry replaces the leader epoch, which is replicated state that 1.5.0 derives in the same way.
The first delta of every revert is cleared at the lower format. A deletion stops without a fence once every node has applied it. `user.revoke` has no argument `create_user`.

## Cost

The tests reach formats 1 to 6 by a revert. Three cases of state that only an earlier release writes have lost their process test:
a promotion under 1.4.0, a deletion under 1.4.0, and a transfer from a primary without a lineage.
