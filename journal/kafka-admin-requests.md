# Kafka's administration requests

## Problem

An operator who moves from Kafka manages rights, users and topics with its tools. vrlog lacked those requests, refused most topic
definitions, and created no topic for a producer. The replies follow the broker's source.

## ACLs

vrlog had three rights, and Kafka has eight operations on a topic.

| Option | Result |
|---|---|
| Grant the nearest right | `kafka-acls --producer` asks for WRITE, DESCRIBE and CREATE. CREATE would become `administer`, so each producer could delete its topic. |
| Store ACLs beside the grants | Two authorizers, and DENY rules that older nodes would ignore. |
| Define each grant as a set of ACLs, and change only whole sets (chosen) | One table serves listing, creation and deletion. With only three rights it refuses both `--producer` and `--consumer`, so format 5 adds `describe` and `create`. |

One difference remains: whoever may describe a topic may read its settings, as in all releases.

Kafka needs ALTER on the cluster to change ACLs. Mapping that to `administer` would have let existing holders of that right grant
themselves `read` after an upgrade, so a user must already have all three rights.

## Other choices

| Question | Choice |
|---|---|
| Where cluster settings live | In state keys of the control topic, so they need no format and block no revert. |
| The answer to a Metadata request that creates a topic | It waits up to a second and returns the topic. Each shard has one creation in flight for a name; other requests get `LEADER_NOT_AVAILABLE`. |
| The highest timestamp | The retention spans give an upper bound, and one lookup by time finds it. If that record is deleted, a binary search follows. No state was added. |
| `compression.type` | Accepting it without effect would misreport what consumers download. The workers that validate compressed batches convert them. |
| ElectLeaders | It only waits, because groups already return to their preferred primaries. Metadata listed the members in their founding order, which tools misread after a rebalance. |

