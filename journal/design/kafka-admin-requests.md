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
themselves `read` after an upgrade, so a user must already have all three rights. That still let such a user replace passwords
without an admin certificate. It now also needs a grant of `describe` on the cluster, which no older release stores and Kafka's ALL includes.

Kafka lets anyone set credentials on a listener without an authorizer, and clusters get their first user that way. vrlog does so only
where its admin port is open too.

### Denials and `User:*`

A denial is a grant with a flag, so the same table maps it to ACLs. The rights of every client are stored under the name `User:*`:
older releases accept `*` as a user name, and that user's rights must not spread in an upgrade. A revert is refused while a denial
exists, because dropping it would widen access. Without SASL, appends check rights only while `User:*` or `ANONYMOUS` exists.

## Kafka's quota window

Kafka averages a rate over its whole window, about 10 s by default, and throttles for `(rate - quota) / quota` of that window. A new
client can thus use ten seconds' worth at once, and later pauses for longer than one response costs. vrlog's bucket allows one second's
worth and pauses for the cost of each response. The long-term rate is the same. Copying the window would allow bursts ten times as
large beside other clients' appends, so the bucket stays.

## Other choices

| Question | Choice |
|---|---|
| Where cluster settings live | In state keys of the control topic, so they need no format and block no revert. |
| The answer to a Metadata request that creates a topic | It waits up to a second and returns the topic. Each shard has one creation in flight for a name; other requests get `LEADER_NOT_AVAILABLE`. |
| The highest timestamp | The retention spans give an upper bound, and one lookup by time finds it. If that record is deleted, a binary search follows. No state was added. |
| `compression.type` | Accepting it without effect would misreport what consumers download. The workers that validate compressed batches convert them. |
| zstd batches in a Fetch below version 10 | They are returned. Kafka's current broker has no such check either. |
| ElectLeaders | It only waits, because groups already return to their preferred primaries. Metadata listed the members in their founding order, which tools misread after a rebalance. |

## librdkafka's test suite

Each of the 118 numbered tests of commit a0b50d36e that need a broker ran once, against three nodes with automatic topic creation,
four partitions and Kafka's tools available. The nodes were unoptimized builds on a loaded machine. 84 passed, some with skipped
parts, 19 skipped themselves, and 15 failed.

| Failed | Cause |
|---|---|
| 0055, 0061, 0103, 0129, 0137 | Transactions |
| 0011, 0077 | Compaction |
| 0109, 0115, 0119 | ACLs for `User:*` on a listener without SASL. They pass since denials exist. |
| 0194, 0196 | They wait for a throttle time of 2.5 s. vrlog's token bucket accumulates no excess: in 0194, each 10 KB at 5 KB/s takes 2.05 s. With a quota of 3 KB/s instead, 0196 passes and 0194 fails only on transactions. |
| 0150 | A timing limit against librdkafka's own mock: 501 ms for 500 |
| 0045 | Creating 100 topics timed out beside the 1,300 partitions of earlier tests, while a node was drained as slow and the nodes logged 43,000 view changes in 40 s. On optimized nodes the whole test passes, and that part also beside 1,300 partitions. The overload was not analyzed. |
| 0081 | See below |

The parts of 0081 ran separately.

| Part | Result |
|---|---|
| Replica assignments, `compression.type`, a salt of 4 bytes, group settings, CLUSTER_ACTION | Were refused or missing; they pass now. |
| DeleteGroups just as a static member's session ends | Got `NON_EMPTY_GROUP` until the next tick; it passes now. |
| CreateAcls | Passes. |
| DescribeAcls, DeleteAcls | Pass without SASL. With SASL both fail: they count 8 ACLs for 2, because the administrator's own wildcard rights match. vrlog has no unlisted superuser. With a filter for one principal, librdkafka lists and deletes its ACLs. |
| AlterConfigs, IncrementalAlterConfigs | Fail: they change a Kerberos setting of one broker. |
| All others | Pass. |

## Automatic topic creation

`auto.create.topics.enable` is off, unlike in Kafka: a misspelled name would create a topic, and its producer would get no error.
