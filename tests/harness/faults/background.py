"""Repeats a step on another thread."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def repeat_in_background(run_step: Callable[[], None], interval: float) -> Iterator[None]:
    """The end of the block waits for the current step, and raises the exception of any step."""
    def repeat_step() -> None:
        while not stop_event.wait(interval):
            run_step()

    stop_event = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(repeat_step)
        try:
            yield
        finally:
            stop_event.set()
            future.result()
