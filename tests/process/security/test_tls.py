"""TLS on the peer and Kafka listeners."""

import os
import re
import select
import signal
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from confluent_kafka import Producer

from harness.admin_http import create_tls_context, read_metrics
from harness.commands import VRLOG, run_command, wait_until
from harness.upgrade import start_upgrade

API_VERSIONS_REQUEST = struct.pack(">ihhih", 10, 18, 0, 7, -1)


@pytest.fixture
def tls_cluster(start_cluster):
    return start_cluster(3, "--secure", kafka_security_protocol="SSL")


def connect_with_tls(cluster, node_id, maximum_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.create_default_context(cafile=cluster.tls_directory / "ca.crt")
    context.maximum_version = maximum_version
    plain = socket.create_connection(("127.0.0.1", cluster.get_kafka_port(node_id)), timeout=60)
    return context.wrap_socket(plain, server_hostname="127.0.0.1")


def check_api_versions(connection):
    connection.sendall(API_VERSIONS_REQUEST)
    with connection.makefile("rb") as reader:
        size, = struct.unpack(">i", reader.read(4))
        assert struct.unpack_from(">ih", reader.read(size)) == (7, 0)


def get_serial_number(cluster, node_id):
    with connect_with_tls(cluster, node_id) as connection:
        return connection.getpeercert()["serialNumber"]


def test_authenticated_connections_survive_roll(start_cluster, second_binary, tmp_path):
    cluster = start_cluster(3, "--secure")
    cluster.create_topic("events", partition_count=3)
    (tmp_path / "password").write_text("test-password\n")
    cluster.run_admin("user", "set", "writer", "--password-file", tmp_path / "password")
    cluster.run_admin("user", "grant", "writer", "write", "--prefix", "events")
    errors = []
    offsets = {partition: [] for partition in range(3)}
    producer = Producer({
        "bootstrap.servers": cluster.bootstrap, "security.protocol": "SASL_SSL",
        "ssl.ca.location": str(cluster.tls_directory / "ca.crt"), "sasl.mechanism": "SCRAM-SHA-256",
        "sasl.username": "writer", "sasl.password": "test-password", "retries": 0, "linger.ms": 0,
        "error_cb": errors.append,
        "on_delivery": lambda error, record: offsets[record.partition()].append(
            error or record.offset())})

    def append_to_each_partition():
        for partition in offsets:
            producer.produce("events", b"x" * 20_000, partition=partition)
        assert producer.flush(60) == 0

    append_to_each_partition()
    errors.clear()
    upgrades = [start_upgrade(cluster, node_id, second_binary) for node_id in cluster.node_ids]
    while any(upgrade.poll() is None for upgrade in upgrades):
        append_to_each_partition()
    append_to_each_partition()
    for upgrade in upgrades:
        output, _ = upgrade.communicate()
        assert upgrade.returncode == 0, output
    assert errors == []
    for partition_offsets in offsets.values():
        assert partition_offsets == list(range(len(partition_offsets)))


def test_connections_that_open_during_upgrade_are_served(tls_cluster, second_binary):
    def connect_until_upgraded(_):
        connection_count = 0
        while upgrade.poll() is None:
            with connect_with_tls(tls_cluster, 1) as connection:
                check_api_versions(connection)
            connection_count += 1
        return connection_count

    for binary in (second_binary, VRLOG):
        upgrade = start_upgrade(tls_cluster, 1, binary)
        with ThreadPoolExecutor(16) as executor:
            assert sum(executor.map(connect_until_upgraded, range(16))) > 0
        assert upgrade.returncode == 0, upgrade.communicate()[0]


def test_plaintext_and_old_tls_clients_are_refused(tls_cluster):
    with socket.create_connection(("127.0.0.1", tls_cluster.get_kafka_port(1)), 60) as plain:
        plain.sendall(API_VERSIONS_REQUEST)
        assert plain.recv(1) in (b"", b"\x15")
    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        connect_with_tls(tls_cluster, 1, ssl.TLSVersion.TLSv1_2)
    with connect_with_tls(tls_cluster, 1) as connection:
        check_api_versions(connection)


def test_burst_completes_started_handshakes_first(start_cluster):
    cluster = start_cluster(1, "--secure", kafka_security_protocol="SSL", shard_count=1,
                            frontend_count=0, input_buffer_size="64MiB")
    context = ssl.create_default_context(cafile=cluster.tls_directory / "ca.crt")
    output = ssl.MemoryBIO()
    slow_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # This key exchange takes the node several milliseconds.
    slow_context.set_ecdh_curve("secp384r1")
    with pytest.raises(ssl.SSLWantReadError):
        slow_context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1").do_handshake()
    client_hello = output.read()
    with ExitStack() as cleanup:
        first, *others = [
            cleanup.enter_context(socket.create_connection(("127.0.0.1", cluster.base_port), 60))
            for _ in range(700)]
        first.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        first = cleanup.enter_context(context.wrap_socket(
            first, server_hostname="127.0.0.1", do_handshake_on_connect=False))
        os.kill(cluster.get_pid(1), signal.SIGSTOP)
        first.setblocking(False)
        with suppress(ssl.SSLWantReadError):
            first.do_handshake()
        for connection in others:
            connection.sendall(client_hello)
        os.kill(cluster.get_pid(1), signal.SIGCONT)
        others[50].recv(1)
        first.settimeout(60)
        check_api_versions(first)
        poller = select.poll()
        for connection in others:
            poller.register(connection, select.POLLIN)
        assert len(poller.poll(0)) < len(others)


def test_refused_tls_version_is_logged_and_counted(tls_cluster):
    with pytest.raises(ssl.SSLError):
        connect_with_tls(tls_cluster, 1, ssl.TLSVersion.TLSv1_2)
    wait_until(lambda: re.search(r"event=client_refused client=127.0.0.1:.*requires TLS 1.3",
                                 tls_cluster.read_log(1)), "the log line")
    context = create_tls_context(tls_cluster.tls_directory / "ca.crt",
                                 tls_cluster.tls_directory / "admin.crt")
    metrics = read_metrics(tls_cluster.get_admin_address(1), context)
    assert metrics["vrlog_client_tls_failures_total"] == 1


def test_certificate_reloads_without_closing_connections(tls_cluster):
    with connect_with_tls(tls_cluster, 1) as connection:
        first_serial_number = get_serial_number(tls_cluster, 1)
        (tls_cluster.tls_directory / "node-1.crt").write_text("not a certificate")
        wait_until(lambda: "certificates_not_reloaded" in tls_cluster.read_log(1), "a warning")
        assert get_serial_number(tls_cluster, 1) == first_serial_number

        run_command(VRLOG, "cert", "node", 1, "--dir", tls_cluster.tls_directory)
        wait_until(lambda: get_serial_number(tls_cluster, 1) != first_serial_number, "the reload")
        check_api_versions(connection)
    tls_cluster.run_dev("kill", 2)
    tls_cluster.run_dev("start", 2)
    tls_cluster.wait_until_healthy()


def test_certificate_is_bound_to_node_and_cluster(tls_cluster):
    tls_cluster.run_dev("stop", 3)
    config = tls_cluster.get_node_directory(3) / "node.toml"
    original_text = config.read_text()
    config.write_text(original_text.replace("tls/node-3", "tls/node-2"))
    assert 'not "node-3"' in tls_cluster.run_dev("start", 3, expected_status=78).stderr

    run_command(VRLOG, "cert", "ca", "--dir", tls_cluster.directory / "other")
    run_command(VRLOG, "cert", "node", 3, "--dir", tls_cluster.directory / "other")
    config.write_text(original_text.replace("tls/node-3", "other/node-3"))
    assert "does not verify" in tls_cluster.run_dev("start", 3, expected_status=78).stderr

    # The node trusts both authorities, and its peers only their own.
    with open(tls_cluster.directory / "other/ca.crt", "a") as authorities:
        authorities.write((tls_cluster.tls_directory / "ca.crt").read_text())
    config.write_text(original_text.replace("tls/", "other/"))
    log_size = len(tls_cluster.read_log(3))
    tls_cluster.run_dev("start", 3)
    wait_until(lambda: "unknown CA" in tls_cluster.read_log(3), "the peers' refusal")
    assert "event=peer_connected" not in tls_cluster.read_log(3)[log_size:]
