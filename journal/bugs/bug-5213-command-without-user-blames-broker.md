# Bug 5213: without `--user`, `vrlog group` and `vrlog transaction` hang and blame the broker

- **Found by** an independent test: on a cluster that requires SASL, they printed "the broker closed the connection" for 60 s. Only the node's log has the cause.
- **Cause:** These commands use the Kafka port and ignore the admin certificate. The node closes a connection that sends a request before its login, as Kafka does, and the client retries.
- **Fix:** After such a close without `--user`, the client probes once with SaslHandshake. If the broker lists mechanisms, it fails at once and names that option.
- **Test:** `test_command_without_a_user_names_the_option`.
