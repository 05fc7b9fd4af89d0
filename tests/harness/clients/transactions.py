"""librdkafka's transactional producer."""

from confluent_kafka import Producer


def create_transactional_producer(bootstrap: str, transactional_id: str,
                                  **settings: object) -> Producer:
    """Each underscore in the name of a setting stands for a dot."""
    producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": transactional_id,
                         "linger.ms": 0, "log_level": 0,
                         **{key.replace("_", "."): value for key, value in settings.items()}})
    producer.init_transactions(60)
    return producer


def write_transaction(producer: Producer, topic: str, values: list[str],
                      is_committed: bool | None = True) -> None:
    """Writes to partition 0. With is_committed=None the transaction stays open."""
    producer.begin_transaction()
    for value in values:
        producer.produce(topic, value, partition=0)
    assert producer.flush(60) == 0
    if is_committed is not None:
        (producer.commit_transaction if is_committed else producer.abort_transaction)(60)
