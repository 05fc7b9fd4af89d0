"""The data path works while the control group has no quorum."""

from harness.commands import VRLOG, run_command
from harness.load import Load


def test_failover_cold_start_and_new_producers_need_no_control_quorum(start_cluster):
    cluster = start_cluster(7)
    cluster.create_topic("events")
    cluster.run_admin("partition", "move", "events", 0, "--nodes", "4,5,6")
    cluster.run_dev("kill", 1, 2, 3)
    with Load(cluster, "events") as load:
        load.wait_for_progress()
        cluster.run_dev("kill", 4)
        load.wait_for_progress()
        load.finish_and_check()

    # Node 7 holds no replica, so it must look up the leader and issue a producer ID by itself.
    cluster.run_dev("kill", 5, 6, 7)
    cluster.run_dev("start", 4, 6, 7)
    run_command("kcat", "-P", "-b", cluster.get_kafka_address(7), "-t", "events",
                "-X", "enable.idempotence=true", "-X", "message.timeout.ms=45000",
                input_text="last\n")
    last_record = run_command("kcat", "-C", "-b", cluster.get_kafka_address(7), "-t", "events",
                              "-o", "-1", "-e")
    assert last_record.stdout == "last\n"

    status = cluster.query_admin("cluster", "status", expected_status=None)
    assert not status["has_control_quorum"]
    assert "4 nodes are down: 1, 2, 3, 5" in status["restart_blockers"]
    assert "no quorum" in cluster.run_admin("topic", "create", "other", expected_status=1).stderr


def test_second_process_with_a_node_id_in_use_exits_with_78(start_cluster, tmp_path, base_port):
    cluster = start_cluster(6)
    for node_id in (1, 6):
        data_directory = tmp_path / f"duplicate-{node_id}"
        data_directory.mkdir()
        result = run_command(
            VRLOG, "node", "start", "--node-id", node_id, "--data-directory", data_directory,
            "--seeds", cluster.get_peer_address(2), "--wal-size=4MiB",
            *(f"--{name}-listen-address=127.0.0.1:{base_port + index}"
              for index, name in enumerate(("kafka", "peer", "admin"))), expected_status=78)
        assert f"node_id={node_id} is in use" in result.stderr
    assert cluster.query_admin("cluster", "status")["live_node_count"] == 6
