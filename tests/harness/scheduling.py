"""A pytest plugin that starts the longest tests first, and gives each worker one test at a time."""

from pathlib import Path

import pytest
from xdist.scheduler import LoadScheduling

SLOW_TESTS_PATH = Path(__file__).resolve().parents[1] / "slow_tests.txt"
# A worker starts a test only once it knows the next one.
MAX_PENDING_TEST_COUNT = 2


class UnbatchedScheduling(LoadScheduling):
    """LoadScheduling would send all of the longest tests to the first worker, in one batch."""

    def _send_tests(self, node, num):
        free_count = MAX_PENDING_TEST_COUNT - len(self.node2pending[node])
        super()._send_tests(node, min(num, free_count))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config, log):
    return UnbatchedScheduling(config, log) if config.getvalue("dist") == "load" else None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    ranks = {name: rank for rank, name in enumerate(SLOW_TESTS_PATH.read_text().splitlines())}
    items.sort(key=lambda item: ranks.get(item.originalname, len(ranks)))
