"""Observes the control group during one large request."""

import time

from harness.scenarios.node_usage import count_log_events
from harness.symptoms import check_symptom

OBSERVATION_SECONDS = 8


def check_control_primary_stays(cluster, client, request):
    """It does not wait for the response, which can take minutes."""
    initial_count = count_log_events(cluster, "control_primary_started")
    client.send_request(request)
    for _ in range(OBSERVATION_SECONDS * 4):
        time.sleep(0.25)
        failover_count = count_log_events(cluster, "control_primary_started") - initial_count
        with check_symptom():
            # A stall of the machine can cause one failover, and the return of the primary.
            assert failover_count <= 2, f"{failover_count=}"
