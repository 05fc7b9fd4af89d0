"""What the Python drivers share. kafka_clients.py defines the commands and events."""

import json
import os
import select
import sys

BOOTSTRAP = os.environ["KAFKA_BOOTSTRAP"]
SECURITY = json.loads(os.environ["KAFKA_SECURITY"])


def print_event(kind, **fields):
    os.write(1, json.dumps({"kind": kind, **fields}).encode() + b"\n")


def read_values():
    return (line.rstrip(b"\n") for line in sys.stdin.buffer)


def is_input_open():
    return not select.select([sys.stdin], [], [], 0)[0]


def run_command(*functions):
    {function.__name__: function for function in functions}[sys.argv[1]](*sys.argv[2:])
