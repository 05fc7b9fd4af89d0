"""Runs all clients until standard input closes. Its arguments are ClientContexts in JSON.

The optional second one has idle partitions, which get only one producer and the final read.
"""

import contextlib
import http.client
import json
import os
import signal
import sys
import threading
import traceback
from collections.abc import Callable

from harness.faults import confluent_clients, group_client, history, python_clients
from harness.faults.client_context import ClientContext
from harness.faults.cluster import call_operation

Client = Callable[[ClientContext, str], None]
FINISH_TIMEOUT_SECONDS = 240


def run_view_sampler(context: ClientContext, client: str) -> None:
    last_events: dict[tuple[str, str], history.ReplicaView] = {}
    while not context.stop_event.wait(0.2):
        for address in context.admin.split(","):
            with contextlib.suppress(OSError, http.client.HTTPException):
                status = call_operation(address, context.tls_context, "node.status")
                for replica in status.get("replicas", []):
                    event = history.ReplicaView(
                        f"{replica['topic']}/{replica['partition']}", client, status["node_id"],
                        replica["membership_epoch"], replica["view"], replica["role"] == "primary")
                    is_acting = replica["role"] in ("primary", "backup")
                    if is_acting and last_events.get((address, event.partition)) != event:
                        last_events[address, event.partition] = event
                        context.history.write_event(event)


def start_clients(context: ClientContext, clients: dict[str, Client]) -> list[threading.Thread]:
    threads = [threading.Thread(target=run_client, args=(context, name), name=name)
               for name, run_client in clients.items()]
    for thread in threads:
        thread.start()
    return threads


def exit_on_exception(arguments: threading.ExceptHookArgs) -> None:
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


def update_end_offsets(context: ClientContext) -> None:
    """A partition that retention has emptied gets end offset 0: no record is left to wait for."""
    end_offsets: dict[str, int] = {}
    client = history.FINAL_READER
    with confluent_clients.open_consumer(context, client) as consumer:
        for partition in context.partitions:
            while partition not in end_offsets:
                if listing := confluent_clients.list_offsets(context, client, consumer, partition):
                    is_empty = listing.start_offset == listing.end_offset
                    end_offsets[partition] = 0 if is_empty else listing.end_offset
    context.end_offsets = end_offsets


def main() -> None:
    threading.excepthook = exit_on_exception
    context, *idle_contexts = (ClientContext(**json.loads(argument)) for argument in sys.argv[1:])
    producers = start_clients(context, {
        history.IDEMPOTENT_PRODUCER: confluent_clients.run_producer,
        history.PLAIN_PRODUCER: confluent_clients.run_producer,
        history.ORDERED_PRODUCER: python_clients.run_producer,
        history.NO_RETRY_PRODUCER: python_clients.run_producer})
    for idle_context in idle_contexts:
        idle_context.stop_event = context.stop_event
        producers += start_clients(idle_context,
                                   {history.IDEMPOTENT_PRODUCER: confluent_clients.run_producer})
    consumers = start_clients(context, {
        "confluent-tail": confluent_clients.run_tailing_consumer,
        "python-tail": python_clients.run_tailing_consumer,
        "replay": confluent_clients.run_replaying_consumer,
        "lister": confluent_clients.run_offset_lister,
        "searcher": confluent_clients.run_time_searcher,
        "committer": confluent_clients.run_offset_committer,
        "member": group_client.run_group_member,
        "sampler": run_view_sampler})
    sys.stdin.read()
    # SIGALRM ends the process if the cluster no longer answers.
    signal.alarm(FINISH_TIMEOUT_SECONDS)
    context.stop_event.set()
    for thread in producers:
        print(f"waiting for client={thread.name}", file=sys.stderr)
        thread.join()
    update_end_offsets(context)
    consumers += start_clients(context,
                               {history.FINAL_READER: confluent_clients.run_tailing_consumer})
    for thread in consumers:
        print(f"waiting for client={thread.name}", file=sys.stderr)
        thread.join(5)
        while thread.is_alive():
            update_end_offsets(context)
            thread.join(5)
    update_end_offsets(context)
    for idle_context in idle_contexts:
        update_end_offsets(idle_context)
        confluent_clients.run_tailing_consumer(idle_context, history.FINAL_READER)


if __name__ == "__main__":
    main()
