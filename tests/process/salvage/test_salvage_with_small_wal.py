"""Salvage fits its batches to the limit that the size of the target's WAL sets."""

import pytest

pytestmark = pytest.mark.bug(527)


@pytest.mark.parametrize("wal_size", ["512KiB", "2MiB"])
def test_small_records_are_salvaged(start_cluster, wal_size):
    source, target = start_cluster(1), start_cluster(1, wal_size=wal_size)
    source.create_topic("events", 1, 1)
    values = [f"{index:01000}" for index in range(1000)]
    source.produce_lines("events", values)
    source.run_admin("partition", "salvage", "events", 0, "--to=saved", "--force",
                     "--bootstrap", target.bootstrap)
    assert target.consume_lines("saved") == values


def test_batches_fit_max_request_size(start_cluster):
    source, target = start_cluster(1), start_cluster(1, max_request_size="128KiB")
    source.create_topic("events", 1, 1)
    values = [f"{index:01000}" for index in range(600)]
    source.produce_lines("events", values)
    source.run_admin("partition", "salvage", "events", 0, "--to=saved", "--force",
                     "--bootstrap", target.bootstrap, "--timeout=20s")
    assert target.consume_lines("saved") == values
