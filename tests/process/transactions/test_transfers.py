"""Clients move money between partitions while nodes are rolled, killed and paused."""

import collections
import itertools
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.clients.transactions import create_transactional_producer
from harness.commands import run_command, wait_until

PARTITION_COUNT = 3
CLIENT_COUNT = 3


def transfer_money(cluster, client, committed, is_stopped):
    """Any error fails the test: no fault of a node may abort a transaction."""
    producer = create_transactional_producer(cluster.bootstrap, f"client-{client}")
    for number in itertools.count():
        if is_stopped.is_set():
            return
        name = f"{client}-{number}"
        producer.begin_transaction()
        for index, amount in ((number, -5), (number + 1, 5)):
            producer.produce("accounts", f"{name}:{amount}", partition=index % PARTITION_COUNT)
        if number % 7 == 6:
            assert producer.flush(60) == 0
            producer.abort_transaction(60)
        else:
            producer.commit_transaction(60)
            committed.append(name)


def read_transfers(cluster):
    amounts = collections.defaultdict(list)
    for line in run_command("kcat", "-C", "-e", "-b", cluster.bootstrap,
                            "-t", "accounts").stdout.split():
        name, amount = line.split(":")
        amounts[name].append(int(amount))
    return {name: sorted(values) for name, values in amounts.items()}


def test_transfers_balance(cluster, second_binary):
    cluster.create_topic("accounts", PARTITION_COUNT)
    committed = [[] for _ in range(CLIENT_COUNT)]
    is_stopped = threading.Event()

    def wait_for_commits():
        targets = [len(names) + 5 for names in committed]
        wait_until(lambda: any(future.done() for future in futures) or all(
            len(names) >= target for names, target in zip(committed, targets)), "further commits")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(transfer_money, cluster, client, names, is_stopped)
                   for client, names in enumerate(committed)]
        try:
            wait_for_commits()
            cluster.run_dev("roll", "--binary", second_binary)
            for node_id in cluster.node_ids:
                cluster.wait_until_healthy()
                cluster.run_dev("kill", node_id)
                wait_for_commits()
                cluster.run_dev("start", node_id)
            cluster.wait_until_healthy()
            os.kill(cluster.get_pid(1), signal.SIGSTOP)
            try:
                wait_until(lambda: cluster.query_admin("cluster", "status", node_id=2,
                           expected_status=None).get("live_node_count") == 2, "the silence")
            finally:
                os.kill(cluster.get_pid(1), signal.SIGCONT)
            wait_for_commits()
        finally:
            is_stopped.set()
    for future in futures:
        future.result()
    expected = {name: [-5, 5] for names in committed for name in names}
    wait_until(lambda: read_transfers(cluster) == expected, "exactly the committed transfers")
