# Authentication on the admin port

**Problem.** The admin API can delete a topic, so it needs authentication. It must also work before
`cluster init` and while the control group has no quorum, which is when operators need it most. On
loopback without TLS, the remaining threat is a web page in the operator's browser.
Outside loopback, a node without TLS starts only with `insecure`.

| Option | Assessment |
|---|---|
| The SCRAM users of the Kafka port | They live in the control group, so `cluster init` and the first `user set` would need a second mechanism. Not built. |
| A bearer token in a file on each node | One secret on 600 machines, so any node's disk grants full control; no identity in the log; rotation touches every node. Not built. |
| Client certificates from the cluster's CA, with the role in the common name | Chosen. The CA exists for peers anyway, nodes store no admin secret, and Prometheus and browsers support it. |

The costs are that a browser needs a PKCS #12 import, and that a certificate is withdrawn only by expiry
or by replacing the CA.

**Browsers.** A client certificate alone does not stop a foreign page, because the browser would present
it for that page's requests. The `Origin` and `Content-Type` rules therefore apply with TLS too. In
headless Chromium, a JSON POST from a foreign page fails at the preflight, while the same POST with
`mode: "no-cors"` does reach the server and is refused there (`test_status_page.py`).

**Readiness.** The first `/health/ready` ran `node.status`, which builds a JSON object for each replica
on the shards' event loops. The endpoint is unauthenticated and polled, so it now evaluates only the
caught-up condition.

**Metrics library.** The design named prometheus-cpp. Debian ships it only as a shared library, which would
bring the shared libstdc++ into a binary that should be easy to copy. Its registry would also duplicate
the shards' plain counters. `metrics.cpp` writes the text format in about 60 lines, and the tests check the
output with `promtool check metrics`.
