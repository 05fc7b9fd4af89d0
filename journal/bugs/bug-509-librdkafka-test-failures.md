# Bug 509: three of librdkafka's tests fail (open)

- **Found by** librdkafka's suite ([kafka-admin-requests.md](../design/kafka-admin-requests.md)). It was not rerun; this is a review of those results against the code.

| Test | Why it fails | Wrong answer? |
|---|---|---|
| 0194, 0196 | They expect a throttle time of 2.5 s. The token bucket reports 2.05 s for 10 KB at 5 KB/s. | No: that is the time for which the node pauses the connection. |
| 0081, AlterConfigs and IncrementalAlterConfigs | They change a Kerberos setting, which vrlog lacks. | No: it is refused. |
| 0081, DescribeAcls and DeleteAcls with SASL | They expect 2 ACLs and get 8, with the wildcard rights of the test's own user. | No: those ACLs exist and match the filter. |

Passing them needs Kafka's quota windows, Kerberos and unlisted superusers, which are new features. docs/reference/kafka.md lists the differences.
