"""Fixtures for all process-level tests."""

import contextlib
import itertools

import pytest

from harness.cluster import Cluster, destroy_cluster
from harness.commands import VRLOG, copy_as_new_build
from harness.ports import reserve_ports
from harness.symptoms import SymptomError


def fail_if_skipped(report):
    """Turns a skip or a plain xfail into a failure, so that every test checks something."""
    if report.skipped:
        report.outcome = "failed"
        report.longrepr = f"no test may be skipped or marked xfail: {report.longrepr}"
        vars(report).pop("wasxfail", None)


def expect_known_bug(report, exception_info, number, is_race=False):
    """number and is_race are the arguments of the marker known_bug."""
    if exception_info and exception_info.errisinstance(SymptomError):
        report.outcome = "skipped"
        report.wasxfail = f"known bug {number}: {exception_info.value}".splitlines()[0]
    elif report.passed and not is_race:
        report.outcome = "failed"
        report.longrepr = (f"known bug {number} did not show: if it is fixed, remove the marker "
                           "and its row in README.md")


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    fail_if_skipped((yield).get_result())


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    fail_if_skipped(report)
    if call.when == "call" and (marker := item.get_closest_marker("known_bug")):
        expect_known_bug(report, call.excinfo, *marker.args, **marker.kwargs)


@contextlib.contextmanager
def manage_clusters(parent_directory):
    indexes = itertools.count(1)

    def start(node_count=3, *arguments, **settings):
        """arguments are options of `dev up`, and settings are keys of node.toml."""
        base_port = cleanup.enter_context(reserve_ports(max(3 * node_count, 100)))
        cluster = Cluster(parent_directory / f"cluster-{next(indexes)}", base_port)
        cleanup.callback(destroy_cluster, cluster)
        settings = {"profile": "small", "shard_count": 2, **settings}
        cluster.run_dev("up", "--nodes", node_count, "--base-port", base_port, *arguments,
                        *(f"--set={key}={value}" for key, value in settings.items()))
        return cluster

    with contextlib.ExitStack() as cleanup:
        yield start


@pytest.fixture
def start_cluster(tmp_path):
    """Starts clusters that end with the test: start_cluster(5, "--racks=5", wal_size="4MiB")."""
    with manage_clusters(tmp_path) as start:
        yield start


@pytest.fixture
def cluster(start_cluster):
    """A new cluster of three nodes."""
    return start_cluster()


@pytest.fixture(scope="module")
def start_shared_cluster(tmp_path_factory):
    """Like start_cluster, for fixtures of module scope."""
    with manage_clusters(tmp_path_factory.mktemp("shared")) as start:
        yield start


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster):
    """A cluster of three nodes for all tests of a module that inject no fault."""
    return start_shared_cluster()


@pytest.fixture(scope="session")
def second_binary(tmp_path_factory):
    """The same program as VRLOG, with another build ID."""
    return copy_as_new_build(VRLOG, tmp_path_factory.mktemp("second") / "vrlog")


@pytest.fixture
def base_port():
    """The first of 100 free ports."""
    with reserve_ports(100) as port:
        yield port
