# Where a seal is stored

## Problem

Salvage copies a partition that has lost its majority, and the old partition must then accept nothing.
The seal was a flag in the metadata. A fault test showed that a primary without a control session kept
appending, and salvage without a control quorum sealed nothing.

## Options

| Option | Result |
|---|---|
| Metadata only | Built first. One returning node with old metadata could lead a survivor that knew of the seal. |
| A log entry | It needs the majority that is lost. |
| A lease from the control group | Not built. It stops every append in a control outage, and depends on clocks. |
| Survivors stop acknowledging | Not built. An entry in flight would never commit, so no later view could start, and the records that only a returning node holds would be unreadable. |
| A flag in the durable record and in heartbeats | Chosen. It costs one byte in each. |

## Details that the first design missed

- A paused primary can wake, admit a batch and get the survivor's PrepareOk before any heartbeat. The
  survivor now acknowledges only in heartbeats until the primary has the flag.
- That entry still commits, because nothing distinguishes it from one that the lost majority had
  acknowledged. The primary answers it with an unknown outcome.
- The producer's retry would then succeed as a duplicate, although the copy lacks the record. A sealed
  partition now refuses duplicates too. The application may write such a record to the new topic twice,
  which is better than losing it.

## Not solvable

A majority that reaches neither a sealed replica nor the control group is in the same state as during a
control outage, in which appends must continue.
