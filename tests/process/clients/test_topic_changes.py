"""Running librdkafka consumers follow changes of their topic."""

from harness.clients.kafka_clients import make_values
from harness.commands import wait_until

CLIENT = "confluent-current"


def test_consumer_reads_recreated_topic_from_its_start(cluster, start_driver, produce_values):
    cluster.create_topic("trucks")
    for node_id in cluster.node_ids:
        cluster.run_dev("stop", node_id)
        cluster.run_dev("start", node_id)
        cluster.wait_until_healthy()
    assert cluster.list_partitions("trucks")[0]["leader_epoch"] > 1
    consumer = start_driver(cluster, CLIENT, "consume_records", "trucks", "group")
    records = produce_values(cluster, CLIENT, "trucks", make_values(range(3)))
    consumer.wait_for_events("consumed", len(records))

    for options in (["--purge"], []):
        cluster.run_admin("topic", "delete", "trucks", *options)
        cluster.create_topic("trucks")
        # The new topic is longer, so the consumer's old position would be valid in it.
        values = make_values(range(len(records), 3 * len(records)))
        records += produce_values(cluster, CLIENT, "trucks", values)
        wait_until(lambda: consumer.get_records() == records, "the records of each topic")

    leader_epoch = cluster.list_partitions("trucks")[0]["leader_epoch"]
    cluster.run_admin("upgrade", "revert", "--format-version", 6)
    assert cluster.list_partitions("trucks")[0]["leader_epoch"] >= leader_epoch


def test_consumer_reads_topic_restored_under_its_name_from_the_start(
        cluster, start_driver, produce_values):
    for name in ("trucks", "other"):
        cluster.create_topic(name)
    restored_records = produce_values(cluster, CLIENT, "other", make_values(range(3, 9)))
    consumer = start_driver(cluster, CLIENT, "consume_records", "trucks", "group")
    records = produce_values(cluster, CLIENT, "trucks", make_values(range(3)))
    consumer.wait_for_events("consumed", len(records))

    for name in ("other", "trucks"):
        cluster.run_admin("topic", "delete", name)
    cluster.run_admin("topic", "undelete", "other", "--as", "trucks")
    wait_until(lambda: consumer.get_records() == records + restored_records,
               "the records of each topic")


def test_restarted_static_leader_gets_added_partition(shared_cluster, topic, start_driver):
    def start_member():
        member = start_driver(
            shared_cluster, CLIENT, "consume_records", topic, topic,
            config={"group.instance.id": "leader", "topic.metadata.refresh.interval.ms": 500})
        member.wait_for_events("assigned")
        return member

    start_member().kill_process()
    restarted = start_member()
    shared_cluster.run_admin("topic", "alter", topic, "--partitions", 5)
    shared_cluster.produce_lines(topic, ["added"], "--partition=4")
    wait_until(lambda: restarted.get_records() == [(4, 0, "added")], "the added partition")
