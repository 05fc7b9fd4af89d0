# Bug 4997: a shard retries a request above its own highest format forever

- **Status:** open, without a test.
- **Found by** the simulator: seed 5134610 does not end. It has a revert, and node 1 has just restarted.
- **Cause:** `HostedReplica::execute_request` answers `kNotExecuted` to a read whose version exceeds `format_versions.max`. The request comes from the same shard,
  whose `Route` probes and resends at once. All of that runs in deferred tasks, so the event loop never continues.
- **Not traced:** why the node gave its own request that version.
- **Reach, by reading:** the build must lack a format that the cluster has used, so 1.6.0 needs a revert from a later format. 1.5.0 was not examined.
- **Proposed fix:** limit a request's version to the node's own maximum, and delay the probe after a refusal by a local primary.
