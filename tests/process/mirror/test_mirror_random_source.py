"""Random changes of a source between the runs of a mirror, checked against a model."""

import contextlib
import random
from dataclasses import dataclass

import pytest

from harness.mirroring import (TOPIC, Follower, append_keys, keep_stored_progress, read_table,
                               run_mirror)
from harness.mock_kafka import MockLog

ROUND_COUNT = 12


@dataclass
class ModelRecord:
    offset: int
    key: str
    # Empty for a tombstone.
    value: str


class SourceModel:
    """Changes the mock's log, which has one committed record in each batch."""

    def __init__(self, kafka, seed):
        self.kafka = kafka
        self.random = random.Random(seed)
        self.log = MockLog()
        self.records = []
        self.value_count = 0
        self.is_truncated = False
        self.has_expired_tombstone = False
        kafka.topics[TOPIC] = [self.log]
        kafka.has_topic_ids = self.random.random() < 0.7
        kafka.settings = {"cleanup.policy": "compact", "delete.retention.ms": "1"}
        self.append_record("static", "1")

    def get_table(self):
        table = {record.key: record.value for record in self.records}
        return {key: value for key, value in table.items() if value}

    def append_record(self, key, value):
        self.records.append(ModelRecord(self.log.end_offset, key, value))
        append_keys(self.log, f"{key}:{value}")

    def update_key(self):
        self.value_count += 1
        self.append_record(self.random.choice("abcd"), str(self.value_count))

    def delete_key(self):
        self.append_record(self.random.choice("abcd"), "")

    def abort_transaction(self):
        self.log.append_transaction([b"aborted"], is_committed=False)

    def compact_log(self):
        if self.kafka.settings["cleanup.policy"] != "compact":
            return
        last_offsets = {record.key: record.offset for record in self.records}
        expires_tombstones = self.random.random() < 0.3
        for record in self.records[:-1]:
            is_expired = expires_tombstones and not record.value
            if is_expired or record.offset < last_offsets[record.key]:
                self.has_expired_tombstone |= is_expired
                self.log.remove_batch(record.offset)
                self.records.remove(record)

    def truncate_log(self):
        end_offset = self.random.choice(self.records[-3:]).offset + 1
        self.is_truncated |= end_offset < self.log.end_offset
        self.records = [record for record in self.records if record.offset < end_offset]
        self.log.batches = [batch for batch in self.log.batches if batch[0] <= end_offset]
        self.log.aborted_transactions = [
            offsets for offsets in self.log.aborted_transactions if offsets[1] <= end_offset]

    def change_log(self):
        changes = {self.update_key: 30, self.delete_key: 5, self.abort_transaction: 8,
                   self.compact_log: 15, self.truncate_log: 1}
        for change in self.random.choices(list(changes), list(changes.values()), k=6):
            change()
        if self.random.random() < 0.2:
            self.kafka.settings["cleanup.policy"] = self.random.choice(["compact", "delete"])


@pytest.mark.parametrize("seed", range(4))
def test_status_0_means_a_true_copy(kafka, target, seed):
    model = SourceModel(kafka, seed)
    options = ["--timeout=5s", *model.random.choice([[], ["--skip-settings"]])]
    run_mirror(kafka, target, *options)
    for _ in range(ROUND_COUNT):
        model.change_log()
        choice = model.random.random()
        if choice < 0.2:
            with Follower(kafka, target, *options) as follower:
                follower.stdout.readline()
            continue
        with keep_stored_progress(target) if choice < 0.5 else contextlib.nullcontext():
            result = run_mirror(kafka, target, *options, expected_status=None)
        if result.returncode == 0:
            assert read_table(target) == model.get_table()
            continue
        has_missed_tombstone = model.has_expired_tombstone and "a tombstone" in result.stderr
        assert model.is_truncated or has_missed_tombstone, result.stderr
        target.run_admin("topic", "delete", TOPIC, "--purge")
        model.is_truncated = model.has_expired_tombstone = False
        run_mirror(kafka, target, *options)
