"""Runs `vrlog mirror`, and reads both sides with a client that shares no code with it."""

import contextlib
import json
import ssl
import subprocess

from harness.commands import VRLOG, run_command, wait_until
from kafka import KafkaAdminClient, KafkaConsumer, OffsetAndMetadata, TopicPartition

TOPIC = "events"
API_VERSION = (2, 1, 0)


def make_mirror_command(source, target, *arguments):
    return [VRLOG, "mirror", "--from", source.bootstrap, "--bootstrap", target.bootstrap,
            "--admin", target.admin, "--topic", TOPIC, *arguments]


def run_mirror(source, target, *arguments, **options):
    return run_command(*make_mirror_command(source, target, *arguments), **options)


def get_refusal(source, target, *arguments):
    return run_mirror(source, target, *arguments, expected_status=1).stderr


@contextlib.contextmanager
def keep_stored_progress(target):
    """A mirror that runs in the block leaves its progress behind, as if it had been killed."""
    partition = TopicPartition(TOPIC, 0)
    with open_consumer(target, group_id="vrlog-mirror") as consumer:
        progress = consumer.committed(partition, metadata=True)
        yield
        consumer.commit({partition: progress})


def run_interrupted_mirror(source, target, *arguments):
    with keep_stored_progress(target):
        run_mirror(source, target, *arguments)


def replace_handler(kafka, old_handler, new_handler):
    [request_type] = [key for key, handler in kafka.handlers.items() if handler == old_handler]
    kafka.handlers[request_type] = new_handler


def write_properties(directory, *lines):
    """Returns the options that pass lines to a mirror."""
    (path := directory / "source.properties").write_text("\n".join(lines))
    return ["--from-config", path]


def create_certificate(directory):
    """Returns a self-signed certificate for 127.0.0.1 and localhost, and its key."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    run_command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=test",
                "-addext", "subjectAltName=IP:127.0.0.1,DNS:localhost", "-keyout", key,
                "-out", certificate)
    return certificate, key


def create_server_context(certificate, key):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    return context


def use_rdkafka_groups(kafka, directory):
    """Enables TLS in kafka. Returns options with a property that vrlog's own client lacks."""
    certificate, key = create_certificate(directory)
    kafka.tls_context = create_server_context(certificate, key)
    return write_properties(directory, "security.protocol=SSL", f"ssl.ca.location={certificate}",
                            "ssl.endpoint.identification.algorithm=none", "ssl.cipher.suites=HIGH")


class Follower(subprocess.Popen):
    """A `vrlog mirror --follow` that is killed at the end of a with statement."""

    def __init__(self, source, target, *arguments, sync_interval="100ms"):
        super().__init__(make_mirror_command(source, target, "--follow", "--json",
                                             f"--sync-interval={sync_interval}", *arguments),
                         stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def __exit__(self, *exception):
        self.kill()
        print(self.stderr.read())
        super().__exit__(*exception)

    def wait_for_report(self, is_expected):
        wait_until(lambda: is_expected(json.loads(self.stdout.readline())), "a progress report")

    def wait_for_exit(self, expected_status):
        """Returns the standard error."""
        assert self.wait(60) == expected_status
        return self.stderr.read()


def open_consumer(cluster, **options):
    return contextlib.closing(KafkaConsumer(
        bootstrap_servers=cluster.bootstrap, api_version=API_VERSION, enable_auto_commit=False,
        fetch_max_wait_ms=10, **options))


def read_records(cluster, topic=TOPIC):
    """Returns each record's partition, offset, timestamp and its type, key, value and headers."""
    with open_consumer(cluster, auto_offset_reset="earliest") as consumer:
        partitions = [TopicPartition(topic, index)
                      for index in consumer.partitions_for_topic(topic) or ()]
        if not partitions:
            return []
        consumer.assign(partitions)
        records = []
        for partition, end_offset in consumer.end_offsets(partitions).items():
            while consumer.position(partition) < end_offset:
                records += [record[1:8] for batch in consumer.poll(100).values()
                            for record in batch]
        return sorted(records, key=lambda record: record[:2])


def read_values(cluster):
    """Returns the offset and the value of each record."""
    return [(record[1], record[5]) for record in read_records(cluster)]


def read_table(cluster):
    """Returns the last value of each key that is not deleted. kafka-python shows markers too."""
    table = {record[4].decode(): record[5] for record in read_records(cluster)
             if not record[4].startswith(b"\0")}
    return {key: value.decode() for key, value in table.items() if value is not None}


def write_keys(cluster, *lines):
    """Appends one batch of KEY:VALUE lines."""
    cluster.produce_lines(TOPIC, lines, "--key-separator", ":")


def append_keys(log, *lines):
    """Appends a batch to a MockLog for each KEY:VALUE line. An empty value makes a tombstone."""
    for line in lines:
        key, value = line.encode().split(b":")
        log.append_values([value or None], key=key)


def wait_for_copy(source, target, topic=TOPIC):
    expected = read_records(source, topic)
    assert expected
    wait_until(lambda: read_records(target, topic) == expected, "the target to equal the source")


def commit_offsets(cluster, group, offsets):
    with open_consumer(cluster, group_id=group) as consumer:
        consumer.commit({TopicPartition(TOPIC, index): OffsetAndMetadata(offset, "note")
                         for index, offset in offsets.items()})


def read_commits(cluster, group):
    """Returns the committed offsets by partition."""
    result = cluster.run_client("group", "describe", group, "--json", expected_status=None)
    entries = json.loads(result.stdout)["offsets"] if result.returncode == 0 else []
    return {entry["partition"]: entry["offset"] for entry in entries
            if entry["topic"] == TOPIC and entry["offset"] is not None}


def read_commit_metadata(cluster, group):
    with contextlib.closing(KafkaAdminClient(bootstrap_servers=cluster.bootstrap)) as client:
        return {commit.metadata for commit in client.list_consumer_group_offsets(group).values()}


def make_lines(prefix, count):
    return [f"{prefix}-{index}" for index in range(count)]


def assert_refuses_producers(cluster):
    result = cluster.run_client("produce", TOPIC, input_text="value\n", expected_status=1)
    assert "(PolicyViolation): the topic is a mirror target" in result.stderr
