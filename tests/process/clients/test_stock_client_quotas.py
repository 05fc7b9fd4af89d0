"""Quotas hold stock clients at their rates, without a failure, a duplicate or a rebalance."""

import contextlib
import time

from harness.faults.stock_load import StockLoad, list_libraries, read_samples

# A record of a StockLoad takes at least this much of a batch.
RECORD_SIZE = 108
DURATION_SECONDS = 5


def test_quotas_limit_stock_clients(start_fault_cluster):
    cluster = start_fault_cluster(1, replica_count=1)
    # The option of `quota set`, its value, and the records a second that it allows.
    quotas = [("producer-byte-rate", 1000 * RECORD_SIZE, 1000), ("request-rate", 50, 50),
              ("consumer-byte-rate", 500 * RECORD_SIZE, 500)]
    with contextlib.ExitStack() as cleanup:
        loads = [cleanup.enter_context(StockLoad(cluster, library)) for library in list_libraries()]
        for load in loads:
            name = load.library.name
            cluster.create_topic(name, replica_count=1)
            client_ids = [f"{name}-{option}" for option, _, _ in quotas]
            for client_id, (option, value, _) in zip(client_ids, quotas):
                cluster.run_admin("quota", "set", "--client-id", client_id, f"--{option}={value}")
            load.start_producer(3000, {"client.id": client_ids[0], "batch.size": 16_384})
            load.start_producer(200, {"client.id": client_ids[1], "batch.size": 1})
            load.start_consumer(name, {"client.id": client_ids[2]})
        for load in loads:
            load.wait_until_active()
        start_ns = time.monotonic_ns()
        time.sleep(DURATION_SECONDS)
        end_ns = time.monotonic_ns()
        for quota in cluster.query_admin("quota", "list")["quotas"]:
            cluster.run_admin("quota", "delete", "--client-id", quota["client_id"])
        for load in loads:
            load.stop_producers()
        for load in loads:
            load.check_records()
            assert not load.list_events("failed") + load.list_events("assigned", start_ns)
            first_ns = min(sample[0] for sample in read_samples(load.producers))
            for client, (option, _, rate) in zip(load.producers + load.consumers, quotas):
                times = [sample[4] for sample in read_samples([client]) if sample[4] < end_ns]
                # A bucket holds one second's worth, and a response may exceed it by another.
                assert len(times) <= rate * ((end_ns - first_ns) / 1e9 + 2), client.path.name
                assert max(times) > start_ns, client.path.name
