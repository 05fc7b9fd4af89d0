"""A node that was down during `user delete` does not authenticate that user after its boot."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from kafka.protocol.admin import SaslAuthenticateRequest, SaslHandShakeRequest

from harness.faults.node_client import NodeClient
from harness.faults.security import PASSWORD, USER_NAME, set_password

pytestmark = pytest.mark.bug(311)


def try_login(cluster, stop_event):
    """Returns whether node 3 accepts the first login that it answers."""
    while not stop_event.wait(0.001):
        with contextlib.suppress(OSError), NodeClient(cluster, 3, user_name=None) as client:
            client.call_api(SaslHandShakeRequest[1]("PLAIN"))
            token = f"\0{USER_NAME}\0{PASSWORD}".encode()
            return client.call_api(SaslAuthenticateRequest[0](token)).error_code == 0
    return False


def test_first_login_after_boot_is_refused(start_fault_cluster):
    cluster = start_fault_cluster(partition_count=1, is_secure=True)
    for _ in range(4):
        set_password(cluster, USER_NAME)
        cluster.call_node(3, "cluster.sync_metadata")
        cluster.run_dev("stop", 3)
        cluster.run_admin("user", "delete", USER_NAME)
        stop_event = threading.Event()
        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as cleanup:
            cleanup.callback(stop_event.set)
            login = executor.submit(try_login, cluster, stop_event)
            cluster.start_node(3)
            cluster.wait_until_recovered()
        is_accepted = login.result()
        assert not is_accepted
