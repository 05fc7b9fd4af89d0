# What the mirror's exit status and a promotion prove

An audit of 1.5.0 found ways in which the mirror exited with 0 although records or commits were missing, or came from another cluster.

## Retention (bugs 1201, 1202, 5201)

Kafka applies its limits only if `cleanup.policy` contains `delete`; the mirror made the exception only for `compact`. A source that reports no policy at all is
taken to delete, as Kafka's default does. Kafka 4.4.0 kept 1,000 records beyond `retention.ms=3000` with an empty policy, and the copy got no limit.

An uncompressed copy of a compressed topic exceeded its `retention.bytes`: 37,822 of 400,000 records remained.

| Default codec, if the producers choose it | Outcome |
|---|---|
| Always compress | Rejected: it costs CPU for topics that have no size limit. |
| zstd under `retention.bytes` | Rejected: kafka-python and KafkaJS need a further package, which a standby would find out in a failover. |
| Require `--compression` | Rejected: a following mirror would stop when the source gets a limit. |
| zstd if the first or last batch of up to four partitions has it, else gzip (chosen) | The consumers already read that codec. |

No codec guarantees the source's size: `--renumber` adds a header, and a sample can miss a producer. Failing when the copy exceeds the limit was rejected,
because a Kafka partition normally exceeds it too, by up to a segment.

A `max.message.bytes` above vrlog's maximum becomes 8 MiB rather than 11, which needs a format and a WAL size that the target may lack.

## Options (bug 2202)

librdkafka has aliases and strips the prefix `topic.`, and the file's names were applied in sorted order. Names are now normalized first. An option wins
where it has a value for the property, as `--from` did over `bootstrap.servers` in 1.5.0, and a property that would disable an option is refused.

## Groups (bugs 2201, 265, 4001, 538, 4201)

vrlog's own client now lists groups and fetches commits. For that it negotiates API versions, sends the server name, and follows librdkafka's properties for
authorities, verification and PEM certificates. Any other `ssl.*` property selects librdkafka, so that none, such as a revocation list, is ignored.

ListGroups omits hidden groups without an error. The mirror describes a group with a random ID, which only a right on all groups allows. FindCoordinator was
rejected as the probe, because it creates the coordinators' topic. With Kafka's `allow.everyone.if.no.acl.found` the probe passes although groups are hidden, so an
empty listing also needs Describe on the cluster. Requiring that always would have failed every vrlog source that follows the manual of 1.5.0. Denials of single
groups, and that Kafka setting with some groups visible, therefore remain undetected. No run had a Kafka authorizer; its behaviour was read in `KafkaApis.scala`.
`--listed-groups` accepts a listing that may be incomplete. It is off, because a missing group shows only after the migration, as consumers without offsets.

Against Kafka 4.4.0, the offsets of a classic and a KIP-848 group were copied, and a share group gave status 1 for its topic only.

## Promotion (bug 1203)

| Option | Outcome |
|---|---|
| The command asks the source | Rejected: it would need the source's credentials, and the admin API would have no check. |
| The mirror reports to the control primary | Rejected: it needs a new format, or is lost at a failover. |
| The lag is part of the stored progress, which the node reads (chosen) | It works before a finalize, and ends with its topic. |

A lag of 0 proves little beside a running producer, because the mirror trails by milliseconds, so a source whose end has moved also needs `--force`. A refusal that was
always final could fail the migration runbook for two sync intervals after the producers had stopped, so beside a live following mirror it is `unavailable`, which the
command retries. A producer that pauses for a whole interval can thus go unnoticed. The lag of a
following mirror expires by the wall clock; a skew of over 10 s between its machine and the node refuses a promotion, or accepts one for that much longer.
