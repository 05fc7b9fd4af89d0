# Inputs and defaults that lost records or widened rights

## Problem

An audit of 1.5.0, and a trial of values that operators type by hand, found inputs that were accepted with another meaning than the intended one.
A script reproduced each of the first four rows on real processes.

## Decisions

| Fault | Chosen | Rejected, all on paper |
|---|---|---|
| `"resource_name": null` granted every topic | `null` is an error for each argument whose absence widens an operation or drops a safeguard. `"deny": null` turned a denial into a grant in the same way. | Refusing every `null`, which breaks harmless scripts. Requiring a name, which breaks the documented default. |
| A new topic purged deleted ones at the partition limit | A refusal that names the purge command | A notice, which CreateTopics cannot carry. A user who may create one name could purge the topics of others. |
| Bind entries of `/etc/fstab` were skipped or misjudged | The source and the target must be the same inode, and the source's own optional mount must be mounted. `noauto` counts like `nofail`. | `/proc/self/mountinfo`: the unit's sandbox adds a bind mount at the same path, which looks alike. |
| An io_uring whose writes fail with `EINVAL` | The write is repeated on a thread, where an error of the file recurs. | `IORING_REGISTER_PROBE`, which does not show a denial by a security module. |
| `rack = "a "` counted as another rack | Spaces around it are removed. | A refusal: the intent is clear. |
| `rack = ""`, `"${ZONE}"`, `"~/pid"`, `"100Mb"`, `"1M"` | A refusal with the file, line and cause. `"1 gb"` stays valid. | Expansion, which makes the file depend on the environment of whoever runs `node upgrade`. |

`node upgrade` is refused if the node's parent is process 1 of a nested PID namespace, and neither `NOTIFY_SOCKET` nor `pid_file` shows a supervisor. A successor is
exempt: it is always adopted by process 1, and its container has survived one takeover. An init process with a shell between it and the node is not recognized.
