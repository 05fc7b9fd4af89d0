"""Users, their grants, and the log of administrative changes."""

import base64
import contextlib
import hmac
import os
import re
import socket

import pytest
from kafka import KafkaAdminClient
from kafka.protocol.admin import (DeleteGroupsRequest, DeleteTopicsRequest, SaslAuthenticateRequest,
                                  SaslHandShakeRequest)

from harness.commands import wait_until
from harness.kafka_requests import read_response, write_request


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """One node with the user "ann", whose password is in tmp_path/password."""
    cluster = start_cluster(1, kafka_security_protocol="SASL_PLAINTEXT")
    (tmp_path / "password").write_text("secret\n")
    cluster.run_admin("user", "set", "ann", "--password-file", tmp_path / "password")
    return cluster


def list_grants(cluster):
    return cluster.query_admin("user", "list")["users"][0]["grants"]


@pytest.mark.bug(5216)
def test_password_file_that_is_not_utf8_is_refused(cluster, tmp_path):
    path = tmp_path / "saved"
    for password, encoding in [("new", "utf-16"), ("new", "utf-16-le"), ("neué", "latin-1")]:
        path.write_bytes(f"{password}\r\n".encode(encoding))
        assert "UTF-8" in cluster.run_admin("user", "set", "ann", "--password-file", path,
                                            expected_status=1).stderr
    cluster.run_client("group", "list", "--user=ann", "--password-file", tmp_path / "password")
    path.write_bytes("neué\r\n".encode("utf-8-sig"))
    cluster.run_admin("user", "set", "ann", "--password-file", path)


@pytest.mark.bug(2224)
def test_describe_on_the_cluster_lists_each_group_that_is_not_denied(cluster, tmp_path):
    def list_groups():
        with contextlib.closing(KafkaAdminClient(
                bootstrap_servers=cluster.bootstrap, security_protocol="SASL_PLAINTEXT",
                sasl_mechanism="PLAIN", sasl_plain_username="ann", sasl_plain_password="secret",
                api_version=(2, 5))) as admin:
            return sorted(group for group, _ in admin.list_consumer_groups())

    cluster.create_topic("events", replica_count=1)
    cluster.run_admin("user", "set", "root", "--password-file", tmp_path / "password")
    cluster.run_admin("user", "grant", "root", "read", "--resource=cluster", "--prefix=")
    for group in ("billing", "hidden"):
        cluster.run_client("group", "reset", group, "--create", "--topic=events", "--to=earliest",
                           "--user=root", "--password-file", tmp_path / "password")
    cluster.wait_until_idle()
    assert list_groups() == []
    cluster.run_admin("user", "grant", "ann", "describe", "--resource=cluster", "--prefix=")
    assert list_groups() == ["billing", "hidden"]
    cluster.run_admin("user", "grant", "ann", "describe", "--deny", "--resource=group",
                      "--name=hidden")
    assert list_groups() == ["billing"]


@pytest.mark.bug(5213)
def test_command_without_a_user_names_the_option(cluster):
    result = cluster.run_client("group", "list", "--timeout=2s", expected_status=1)
    assert "requires a login; pass --user" in result.stderr


def test_revoking_nothing_fails_and_names_the_grants(cluster):
    cluster.run_admin("user", "grant", "ann", "read", "--prefix=events")
    for arguments in (["read", "--prefix=events*"], ["write", "--prefix=events"],
                      ["read", "--name=events"], ["read", "--prefix=events", "--resource=group"]):
        result = cluster.run_admin("user", "revoke", "ann", *arguments, expected_status=1)
        assert 'its grants are: read on topic prefix "events"' in result.stderr
    assert len(list_grants(cluster)) == 1
    cluster.run_admin("user", "revoke", "ann", "read", "write", "--prefix=events")
    assert list_grants(cluster) == []


def test_revoke_fails_while_a_shorter_prefix_keeps_the_right(cluster):
    cluster.run_admin("user", "grant", "ann", "read", "--prefix=ev")
    for option in ("--name=events", "--prefix=events"):
        cluster.run_admin("user", "grant", "ann", "read", "write", option)
        result = cluster.run_admin("user", "revoke", "ann", "read", "write", option,
                                   expected_status=1)
        assert 'keeps read through the prefix "ev"' in result.stderr
        assert len(list_grants(cluster)) == 1
    cluster.run_admin("user", "grant", "ann", "read", "--prefix=e")
    cluster.run_admin("user", "revoke", "ann", "read", "--prefix=e")


def test_deleting_a_user_prints_its_grants(cluster):
    cluster.run_admin("user", "grant", "ann", "read", "--name=events")
    assert re.search("read +topic +events", cluster.run_admin("user", "delete", "ann").stdout)


def test_grant_that_can_match_nothing_is_refused(cluster):
    for arguments in (["--prefix=events*"], ["--name=*"], ["--name="], ["--name=a b"], [],
                      ["--prefix=a*", "--resource=group"], ["--name=a", "--prefix=a"]):
        cluster.run_admin("user", "grant", "ann", "read", *arguments, expected_status=1)
    assert list_grants(cluster) == []


def test_exact_grant_opens_no_other_topic(cluster, tmp_path):
    def produce_line(topic):
        return cluster.run_client("produce", topic, "--user=ann", "--password-file",
                                  tmp_path / "password", input_text="a\n", expected_status=None)

    cluster.create_topic("events", replica_count=1)
    cluster.create_topic("events-payroll", replica_count=1)
    cluster.run_admin("user", "grant", "ann", "write", "--name=events")
    wait_until(lambda: produce_line("events").returncode == 0, "the grant")
    assert "TopicAuthorizationFailed" in produce_line("events-payroll").stderr


def test_denial_overrides_a_grant_to_every_user(cluster, tmp_path):
    def produce_line():
        return cluster.run_client("produce", "events", "--user=ann", "--password-file",
                                  tmp_path / "password", input_text="a\n", expected_status=None)

    cluster.create_topic("events", replica_count=1)
    cluster.run_admin("user", "grant", "User:*", "write", "--name=events")
    wait_until(lambda: produce_line().returncode == 0, "the grant")
    result = cluster.run_admin("user", "grant", "ann", "write", "--deny", "--prefix=ev")
    assert "deny write" in result.stdout
    wait_until(lambda: "TopicAuthorizationFailed" in produce_line().stderr, "the denial")
    cluster.run_admin("user", "set", "User:*", "--password-file", tmp_path / "password",
                      expected_status=1)


def test_denial_applies_without_sasl_and_blocks_a_revert(start_cluster):
    def produce_line(topic):
        return cluster.run_client("produce", topic, input_text="a\n", expected_status=None)

    cluster = start_cluster(1)
    for version in (6, 5):
        cluster.run_admin("upgrade", "revert", "--format-version", version)
    for topic in ("events", "other"):
        cluster.create_topic(topic, replica_count=1)
    denial = ("User:*", "write", "--deny", "--name=events")
    cluster.run_admin("user", "grant", *denial)
    wait_until(lambda: "TopicAuthorizationFailed" in produce_line("events").stderr, "the denial")
    assert produce_line("other").returncode == 0
    result = cluster.run_admin("upgrade", "revert", "--format-version=4", expected_status=1)
    assert 'a denial of user "User:*"' in result.stderr
    cluster.run_admin("user", "revoke", *denial)
    wait_until(lambda: produce_line("events").returncode == 0, "the revocation")
    assert cluster.query_admin("user", "list")["users"] == []
    cluster.run_admin("upgrade", "revert", "--format-version=4")
    result = cluster.run_admin("user", "grant", *denial, expected_status=1)
    assert "upgrade finalize" in result.stderr


def test_new_user_does_not_get_the_password_of_the_environment(cluster, tmp_path):
    result = cluster.run_admin(
        "user", "set", "bob", expected_status=1, start_new_session=True,
        env={**os.environ, "VRLOG_PASSWORD_FILE": str(tmp_path / "password")})
    assert "--password-file" in result.stderr
    assert [user["name"] for user in cluster.query_admin("user", "list")["users"]] == ["ann"]


def test_salt_of_an_unknown_user_is_secret_and_never_changes(cluster):
    def request_salt():
        with socket.create_connection(("127.0.0.1", cluster.get_kafka_port(1))) as connection:
            for request in (SaslHandShakeRequest[1]("SCRAM-SHA-256"),
                            SaslAuthenticateRequest[0](b"n,,n=bob,r=nonce")):
                write_request(connection, request)
                response = read_response(connection, request)
        return base64.b64decode(response.sasl_auth_bytes.split(b",")[1][2:])

    cluster_id = int(cluster.query_admin("cluster", "status")["cluster_id"], 16)
    salt = request_salt()
    assert salt != hmac.digest(str(cluster_id).encode(), b"bob", "sha256")[:len(salt)]
    cluster.run_dev("kill", 1)
    cluster.run_dev("up")
    assert request_salt() == salt
    cluster.run_dev("up", "--nodes=3")
    cluster.run_admin("cluster", "set-control-nodes", "--control-nodes=1,2,3")
    assert request_salt() == salt
    assert "decoy" not in str(cluster.query_admin("topic", "describe", "__control"))
    assert "decoy" not in str(cluster.query_admin("topic", "list", "--internal"))


def test_log_names_the_origin_subject_and_outcome_of_each_change(cluster):
    cluster.create_topic("events", replica_count=1)
    cluster.run_admin("topic", "delete", "events")
    cluster.run_admin("topic", "delete", "missing\nevent=forged", expected_status=1)
    log = cluster.read_log(1)
    origin = r'operation="topic.delete" client="" address=127.0.0.1:\d+'
    assert re.search(rf"event=admin_request {origin} arguments=.*events", log)
    assert re.findall(rf"event=admin_response {origin} status=(\d+)", log) == ["200", "404"]
    assert "\nevent=forged" not in log and "stored_key" not in log


def test_log_names_the_user_of_a_denied_change(cluster, tmp_path):
    cluster.run_admin("user", "grant", "ann", "read", "--name=events")
    cluster.create_topic("events", replica_count=1)
    cluster.run_client("partition", "delete-records", "events", 0, "--before=0", "--user=ann",
                       "--password-file", tmp_path / "password", expected_status=1)
    with socket.create_connection(("127.0.0.1", cluster.get_kafka_port(1))) as connection:
        for request in (SaslHandShakeRequest[1]("PLAIN"),
                        SaslAuthenticateRequest[0](b"\0ann\0secret"),
                        DeleteGroupsRequest[0](["readers"]),
                        DeleteTopicsRequest[1](["events", *map(str, range(1000))], 30_000)):
            write_request(connection, request)
            read_response(connection, request)
    denials = re.findall(r'event=kafka_change operation=(\w+) user="ann" .* (\S+) '
                         r"result=\w+AuthorizationFailed", cluster.read_log(1))
    assert denials[:3] == [("DeleteRecords", 'topic="events"'), ("DeleteGroups", 'group="readers"'),
                           ("DeleteTopics", 'topic="events"')]
    assert len(denials) < 100
