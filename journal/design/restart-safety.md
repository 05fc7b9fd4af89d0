# One rule for whether a node may stop

**Problem.** Permits, `/health/ready` and `cluster status` each had their own rule, and the first two said yes when a stop ended appends (bugs 2217 to 2219).

**Rule.** `control/policy/restart_safety.cpp`: each group keeps a majority of members that are caught up, can store appends and hold no permit, now and after its pending move.
`cluster status` keeps its stricter rule for the whole cluster, which implies this one.

| Question | Options | Choice |
|---|---|---|
| Where does the probe get its knowledge? | Its leader table plus a check for a session; each group's primary; the control primary | The control primary. Only it knows of stalled disks, and a table is stale for up to `session_timeout` after a cut link or a pause |
| Which call? | `cluster.status`; a new one | A new internal call, `node.check_readiness`, whose time follows the caller's group classes. 600 probes every 2 s would each copy the view for `cluster.status` |
| Beside an older control primary? | Never ready; the leader table | The table, without members whose heartbeats report a full disk. The first would stop a roll from 1.6.0 |
| Do all problems that can fail appends count? | Yes; only disks | Only disks. A node at its connection limit still replicates, and a restart with a higher limit is the remedy |
| A group whose majority is full? | No permit; count the full members | Count them for permits, since it takes no appends anyway, and enlarging the disks can need restarts |

**What failed.** The first version confirmed the control primary's leadership for each answer. In the control group that writes a barrier entry, also through `confirm_view`. Each `node.status` then
caused the pending work that it reports, and about 220 scenarios never saw an idle cluster. The answer now relies on the periodic confirmation. A deposed primary can thus answer for up to `session_timeout`,
which is also how long a silent member's failure stays unknown.
