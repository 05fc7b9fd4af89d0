# Limit 5976: KafkaJS passes the error of the connection fence to the application

The first request on a new connection to the coordinator must be repeated there. KafkaJS repeats neither AddOffsetsToTxn nor EndTxn. These were rejected by reasoning:

| Design | The history that it gets wrong |
|---|---|
| Admit a connection whose TCP handshake follows the last end of a transaction | A proxy accepts the client's connection, and connects only after the client has retried elsewhere. The late commit then ends the next transaction. |
| Hold the request until a close could have arrived | The close can be delayed as long as the request was. |
| Exempt clients that look like KafkaJS | Its application can repeat a call that has timed out, and other clients send no software name either. |

The test is `test_transaction_continues_on_new_connection`.
