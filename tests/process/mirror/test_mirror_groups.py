"""A mirror exits with status 0 only if it has copied the offsets of every group."""

import functools
import itertools
import threading
import time

import pytest
from kafka.protocol.commit import GroupCoordinatorRequest, OffsetFetchRequest
from kafka.protocol.types import Int16, Int32, Int64, String

from harness.clients.transactions import create_transactional_producer, write_transaction
from harness.commands import wait_until
from harness.current_librdkafka import build_current_librdkafka
from harness.faults.node_client import define_request
from harness.mirroring import (TOPIC, Follower, commit_offsets, get_refusal, read_commit_metadata,
                               read_commits, read_values, replace_handler, run_mirror,
                               use_rdkafka_groups)
from harness.mock_kafka import MockLog
from harness.scenarios.restored_topics import call_until_accepted, make_topic_array

LEADER_NOT_AVAILABLE, COORDINATOR_NOT_AVAILABLE, TOPIC_AUTHORIZATION_FAILED = 5, 15, 29

Latin1CommitRequest = define_request(
    8, 0, {"group": String("latin-1"),
           "topics": make_topic_array(("index", Int32), ("offset", Int64), ("metadata", String()))},
    {"topics": make_topic_array(("index", Int32), ("error", Int16))})


@pytest.fixture
def kafka(kafka):
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"value"] * 5)
    kafka.commits = {"billing": {0: 3}}
    return kafka


@pytest.mark.bug(265)
@pytest.mark.parametrize("group", ["billing-eu", "billing\0eu", "billing\ufffd"], ids=ascii)
def test_group_id_is_copied_exactly(source, target, connect_client, group):
    source.create_topic(TOPIC, 1, 1)
    source.produce_lines(TOPIC, ["value"] * 5)
    connect_client(source, 1).commit_offsets(group, {0: 3})
    run_mirror(source, target)
    assert connect_client(target, 1).fetch_committed_offset(group) == (0, 3)


@pytest.mark.bug(265)
def test_group_id_that_is_not_utf8_is_reported(source, target, connect_client):
    source.create_topic(TOPIC, 1, 1)
    client = connect_client(source, 1)
    client.find_coordinator("billing")
    call_until_accepted(client, Latin1CommitRequest("caf\xe9", [(TOPIC, [(0, 0, "")])]), -1)
    assert "is not UTF-8" in get_refusal(source, target)


@pytest.mark.bug(2201)
@pytest.mark.parametrize("prefixes, cause", [
    ([], "may not describe every group"), (["a"], "may not describe every group"),
    (list("0123456789acdef"), "may not describe every group"), ([""], None)])
def test_hidden_groups_are_reported(start_cluster, target, tmp_path, prefixes, cause):
    source = start_cluster(1, kafka_security_protocol="SASL_PLAINTEXT")
    (password_file := tmp_path / "password").write_text("test-password")
    source.create_topic(TOPIC, 1, 1)
    for user in ("app", "mirror"):
        source.run_admin("user", "set", user, "--password-file", password_file)
        source.run_admin("user", "grant", user, "read", "--name", TOPIC)
    for group in ("audit", "billing"):
        source.run_admin("user", "grant", "app", "read", "--resource=group", "--name", group)
        source.run_client("group", "reset", group, "--create", "--topic", TOPIC, "--to=0",
                          "--user=app", "--password-file", password_file)
    for prefix in prefixes:
        source.run_admin("user", "grant", "mirror", "read", "--resource=group",
                         f"--prefix={prefix}")
    options = ["--from-user=mirror", "--from-password-file", password_file]
    if cause:
        assert cause in get_refusal(source, target, *options)
        options.append("--listed-groups")
    run_mirror(source, target, *options)
    assert read_commits(target, "audit") == ({0: 0} if prefixes else {})
    assert read_commits(target, "billing") == ({} if cause else {0: 0})


@pytest.mark.bug(2201)
def test_share_group_of_a_copied_topic_is_reported(kafka, target):
    kafka.share_groups = {"workers": "other"}
    run_mirror(kafka, target)
    kafka.share_groups = {"workers": TOPIC}
    assert 'share group "workers"' in get_refusal(kafka, target)
    run_mirror(kafka, target, "--group=billing")
    assert read_commits(target, "billing") == {0: 3}


@pytest.mark.bug(4001)
def test_librdkafka_fetches_no_commit(kafka, target):
    """Its admin requests to a coordinator can abort the process when a connection fails."""
    run_mirror(kafka, target)
    assert read_commits(target, "billing") == {0: 3}
    assert kafka.rdkafka_api_keys and OffsetFetchRequest[0].API_KEY not in kafka.rdkafka_api_keys


@pytest.mark.bug(4001)
@pytest.mark.parametrize("is_current_library", [False, True])
@pytest.mark.parametrize("is_answer_delayed", [False, True])
def test_coordinator_that_is_found_after_the_timeout_causes_no_abort(
        kafka, target, tmp_path, monkeypatch, is_current_library, is_answer_delayed):
    """The outage exceeds the mirror's timeout of 5 s for a request."""
    def find_coordinator(_):
        remaining_seconds = get_outage_end_time() - time.monotonic()
        if is_answer_delayed:
            time.sleep(max(remaining_seconds, 0))
        elif remaining_seconds > 0:
            return COORDINATOR_NOT_AVAILABLE, -1, "", -1
        return 0, *kafka.broker

    get_outage_end_time = functools.cache(lambda: time.monotonic() + 7)
    kafka.handlers[GroupCoordinatorRequest[0]] = find_coordinator
    # The mock describes partitions only in the versions without topic IDs.
    kafka.has_topic_ids = False
    if is_current_library:
        monkeypatch.setenv("LD_LIBRARY_PATH", str(build_current_librdkafka()))
    run_mirror(kafka, target, *use_rdkafka_groups(kafka, tmp_path), "--group=billing")
    assert read_commits(target, "billing") == {0: 3}


@pytest.mark.bug(538)
@pytest.mark.parametrize("uses_rdkafka", [False, True])
def test_records_need_no_coordinator(kafka, target, tmp_path, uses_rdkafka):
    """The source answers no FindCoordinator, and thus no later request of that connection."""
    is_finished = threading.Event()
    kafka.handlers[GroupCoordinatorRequest[0]] = lambda _: is_finished.wait() and (0, *kafka.broker)
    options = use_rdkafka_groups(kafka, tmp_path) if uses_rdkafka else []
    try:
        run_mirror(kafka, target, "--skip-groups", "--timeout=10s", *options)
    finally:
        is_finished.set()
    assert len(read_values(target)) == 5


@pytest.mark.bug(265)
def test_listing_of_librdkafka_needs_confirmation(kafka, target, tmp_path):
    options = use_rdkafka_groups(kafka, tmp_path)
    assert "only librdkafka supports ssl.cipher.suites" in get_refusal(kafka, target, *options)
    run_mirror(kafka, target, *options, "--listed-groups")
    assert read_commits(target, "billing") == {0: 3}


@pytest.mark.bug(245)
def test_metadata_with_nul_is_copied_or_reported(kafka, target, tmp_path):
    kafka.commit_metadata = "a\0b"
    run_mirror(kafka, target)
    assert read_commit_metadata(target, "billing") == {"a\0b"}
    kafka.commits = {"audit": {0: 1}}
    assert "metadata that contains U+0000" in get_refusal(
        kafka, target, *use_rdkafka_groups(kafka, tmp_path), "--group=audit")
    assert not read_commits(target, "audit")


def remove_coordinator_leader(kafka, is_topic_denied=False):
    """Partition 49 of 50 gets no leader, which ListGroups does not report. Returns the leaders."""
    leader_ids = [1] * 49 + [-1]

    def describe_topics(request):
        *header, topics = kafka.describe_topics(request)
        if request.topics == ["__consumer_offsets"]:
            partitions = [(0 if leader_id > 0 else LEADER_NOT_AVAILABLE, index, leader_id, [1], [1])
                          for index, leader_id in enumerate(leader_ids) if not is_topic_denied]
            topics = [(TOPIC_AUTHORIZATION_FAILED * is_topic_denied, *request.topics, True,
                       partitions)]
        return *header, topics

    def find_coordinator(request):
        java_hash = functools.reduce(lambda value, byte: (31 * value + byte) % 2**31,
                                     request.consumer_group.encode(), 0)
        if leader_ids[java_hash % len(leader_ids)] < 0:
            return COORDINATOR_NOT_AVAILABLE, -1, "", -1
        return 0, *kafka.broker

    kafka.has_topic_ids = False
    replace_handler(kafka, kafka.describe_topics, describe_topics)
    kafka.handlers[GroupCoordinatorRequest[0]] = find_coordinator
    return leader_ids


@pytest.mark.bug(2210)
@pytest.mark.parametrize("is_topic_denied", [False, True])
def test_coordinator_partition_without_leader_is_reported(kafka, target, is_topic_denied):
    leader_ids = remove_coordinator_leader(kafka, is_topic_denied)
    assert "__consumer_offsets has no leader" in get_refusal(kafka, target, "--timeout=2s")
    leader_ids[-1] = 1
    run_mirror(kafka, target)
    assert read_commits(target, "billing") == {0: 3}


@pytest.mark.bug(1235)
def test_run_that_could_not_read_the_commits_permits_no_promotion(kafka, target):
    leader_ids = remove_coordinator_leader(kafka)
    get_refusal(kafka, target, "--timeout=2s")
    assert "--force" in target.run_admin("topic", "promote", TOPIC, expected_status=1).stderr
    leader_ids[-1] = 1
    run_mirror(kafka, target)
    target.run_admin("topic", "promote", TOPIC)


@pytest.mark.bug(1235)
def test_promotion_waits_for_an_unavailable_coordinator_of_the_source(kafka, target):
    leader_ids = remove_coordinator_leader(kafka)
    commits, kafka.commits = kafka.commits, {}
    with Follower(kafka, target) as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        result = target.run_admin("topic", "promote", TOPIC, "--timeout=3s", expected_status=1)
        assert "commits waited" in result.stderr
        kafka.commits = commits
        leader_ids[-1] = 1
        target.run_admin("topic", "promote", TOPIC)
        assert read_commits(target, "billing") == {0: 3}


@pytest.mark.bug(2212)
def test_follower_copies_no_commit_before_the_records_of_other_topics(source, target):
    for topic in (TOPIC, "output"):
        source.create_topic(topic, 1, 1)
    source.produce_lines(TOPIC, ["a", "b"])
    commit_offsets(source, "billing", {0: 1})
    with Follower(source, target, "--topic=output") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        producer = create_transactional_producer(source.bootstrap, "stalled")
        write_transaction(producer, "output", ["open"], is_committed=None)
        source.produce_lines("output", ["result"])
        commit_offsets(source, "billing", {0: 2})
        # Each sync copies this setting before the commits.
        for value in ("1000000", "2000000"):
            source.run_admin("topic", "alter", TOPIC, f"--config=segment.ms={value}")
            wait_until(lambda: value == target.query_admin("topic", "describe", TOPIC)
                       ["effective_config"]["segment.ms"], "the next sync")
        assert read_commits(target, "billing") == {0: 1}
        producer.abort_transaction(60)
        wait_until(lambda: read_commits(target, "billing") == {0: 2}, "the commit")
        assert target.consume_lines("output") == ["result"]


@pytest.mark.bug(2212)
def test_run_copies_the_records_that_precede_its_commits(kafka, target):
    """The source gets a record before each OffsetFetch, and the run still ends."""
    def fetch_commits(request):
        kafka.topics["output"][0].append_values([b"result"])
        return kafka.fetch_commits(request)

    kafka.topics["output"] = [MockLog()]
    replace_handler(kafka, kafka.fetch_commits, fetch_commits)
    run_mirror(kafka, target, "--topic=output")
    assert read_commits(target, "billing")[0] == 3
    assert target.consume_lines("output") == ["result"]


@pytest.mark.bug(1232)
def test_promotion_waits_for_delayed_commits_of_its_topic(source, target):
    for topic in (TOPIC, "output", "unread"):
        source.create_topic(topic, 1, 1)
    source.produce_lines(TOPIC, ["a", "b"])
    with Follower(source, target, "--topic=output", "--topic=unread") as follower:
        follower.wait_for_report(lambda report: report["lag"] == 0)
        producer = create_transactional_producer(source.bootstrap, "stalled")
        write_transaction(producer, "output", ["open"], is_committed=None)
        commit_offsets(source, "billing", {0: 2})
        target.run_admin("topic", "promote", "unread")
        result = target.run_admin("topic", "promote", TOPIC, "--timeout=4s", expected_status=1)
        assert "commits waited" in result.stderr
        producer.commit_transaction(60)
        target.run_admin("topic", "promote", TOPIC)
        assert read_commits(target, "billing") == {0: 2}


@pytest.mark.bug(4242)
@pytest.mark.parametrize("options", [[], ["--renumber"]])
def test_run_accepts_a_later_commit_that_another_mirror_has_copied(kafka, target, options):
    """Each session reads a commit that is older than the target's and the source's next one."""
    kafka.topics[TOPIC] = [log := MockLog()]
    log.append_values([b"a", b"b", b"c", b"d"])
    kafka.commits = {"billing": {0: 3}}
    run_mirror(kafka, target, *options)
    offsets = itertools.cycle([2, 4])

    def fetch_commits(request):
        if request.consumer_group == "billing":
            kafka.commits["billing"][0] = next(offsets)
        return kafka.fetch_commits(request)

    replace_handler(kafka, kafka.fetch_commits, fetch_commits)
    run_mirror(kafka, target, "--timeout=5s", *options)
    assert read_commits(target, "billing") == {0: 3}
