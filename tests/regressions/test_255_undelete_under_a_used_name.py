"""`topic undelete OTHER --as NAME` gives the consumers of NAME a log that has their epoch too."""

import pytest

from harness.symptoms import check_symptom
from regressions.appends import append_values
from regressions.test_154_undelete_after_recreation import fetch_epoch_end, fetch_first_epoch


@pytest.mark.known_bug(255)
def test_consumer_of_replaced_topic_starts_over(start_fault_cluster, connect_client):
    cluster = start_fault_cluster(1, 1, 1)
    client = connect_client(cluster, 1)
    cluster.create_topic("other", 1, 1)
    cluster.produce_lines("other", ["restored"] * 50)
    append_values(cluster, 1, [b"replaced"] * 20)
    replaced_epoch = fetch_first_epoch(client)
    cluster.run_admin("topic", "delete", "other")
    cluster.run_admin("topic", "delete", "events")
    cluster.run_admin("topic", "undelete", "other", "--as", "events")

    end_offset = fetch_epoch_end(client, replaced_epoch)
    with check_symptom():
        assert end_offset == 0
