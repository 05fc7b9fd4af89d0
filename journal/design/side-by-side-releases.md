# Keeping releases side by side with dpkg

**Problem.** Installing a package must not change what a node boots, and rollback needs the old binary.
dpkg replaces a package's files and deletes those that the new version lacks.

| Option | Assessment |
|---|---|
| One package name for each release | The package must be called `vrlog`, and the unit, man page and configuration would need a second package. Not built. |
| Ship `releases/<version>/vrlog`, and restore it after dpkg deletes it | A crash between unpacking and `postinst` leaves the boot link dangling. Not built. |
| Ship `/usr/bin/vrlog`, and copy it in `postinst` | `node upgrade --binary /usr/bin/vrlog`, the obvious command, would tie the node to a file that the next installation replaces. Not built. |
| Ship `/usr/lib/vrlog/vrlog`, copy it to `releases/<version>/` in `postinst`, and point `/usr/bin/vrlog` to the copy | Chosen. dpkg does not own the copy, and the obvious command resolves to it. |

A different build with the same version gets `releases/<version>+<hash>/`. `cmake --install` runs the same
script. The cost is one extra copy of the binary, and old releases stay until an operator deletes them.

**Checked.** `test_package.py` runs dpkg in a temporary root, without systemd. The unit was checked once
under systemd 252 on three Debian 12 machines emulated by QEMU, with TLS and SASL, using the commands of
`docs/operating/operations.md`:

| Step | Result on all three |
|---|---|
| Install a second build | Same process; after a restart, the first binary |
| `node upgrade` on all at once | systemd follows the new main PID with no restart; after a restart, the second binary |
| Roll back | After a restart, the first binary |
| SIGKILL | systemd restarts the node |
| Unknown key, then `node upgrade` | The preflight names the line, and the process is undisturbed |
| Unknown key, then a restart | Status 78, and no further restart |

Emulation on a loaded host stalled the nodes for seconds, so the run says nothing about latency. All 29,016
appends of the generator were acknowledged, with no violation, and `cluster verify` was clean.

**What failed.** Every step reported success, but the journal showed that each restart after an upgrade had
sent SIGKILL at once. The successor is not systemd's child when `MAINPID=` names it, and systemd then does not
wait for it after SIGTERM. So any node that had ever been upgraded lost its drain. An `ExecStop=` that
signals the main process and waits for it fixed this, as a second run on one machine showed. systemd still
warns that it may not notice the process's exit; it does, because it adopts the process when the predecessor
exits.

**On separate machines.** I later followed `docs/operating/operations.md` on three virtual machines, each with systemd 252 in a
PID namespace and the packaged unit. Three rolls under load, an upgrade of all nodes at once, a change of a setting and
a drain with a restart worked as written. Three details did not, and are fixed: `user set` asked for a new password
only once, `storage check` printed the cluster ID in decimal, and an upgrade to a binary in `/tmp` said only "No such
file or directory" of a file that `PrivateTmp=` hid.
