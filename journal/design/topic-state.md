# Declared fields for the state of a topic

## Problem

Releases 1.3.0 to 1.5.0 stored deletions, mirror states, released names and more as sixteen kinds of `@` keys among a topic's settings, to avoid a format.
No schema fingerprint covered them, each reader parsed its own strings, and an older build ignored a key instead of refusing it.

## Options

| Option | Why not |
|---|---|
| Keep the keys in memory, and declare fields only in the encoding | New state would still start as a string. |
| Both forms in `TopicDefinition`, with a delta that moves the data at a finalize and a revert | Every accessor has two branches. A delta in flight, a merge of two histories and a node that missed the revert can each hold either form. |
| **Only fields in memory, and the codec converts below format 8** | Chosen. |

## Decision

`TopicDefinition::state` is a `TopicState` at every format. Its `convert_to_version` and `convert_from_version` write and read the keys when the
encoding's version lacks `Feature::kTopicState`. A finalize or revert already encodes all metadata again, so it needs no step, and nothing blocks it.

Replicas compare digests of the encoded metadata with 1.5.0, so decoding and encoding must return the same bytes. Two cases needed care.
A deletion of 1.4 has no leader epoch, while 1.5.0 writes one even if it is 0, so that field is optional. An undelete by 1.4 can leave that key without a deletion,
and it then stays among the settings.

The keys are longer than the fields, so the limits on the size of a delta use the larger of both encodings.

## What remains

The metadata's lineage is still a Base64 setting of `__control`. A deleted topic is still renamed to `@deleted:NAME:ID`, which is the name that users pass.
`TopicConfig` repeats four fields of the state.
