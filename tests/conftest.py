"""The fixtures of the process tests, and the rules for skipped tests and known bugs."""

import pytest

from harness.symptoms import SymptomError

pytest_plugins = ["harness.scheduling",
                  *(f"harness.fixtures.{name}"
                    for name in ("clients", "clusters", "faults", "mirror", "releases"))]


def fail_if_skipped(report):
    """Turns a skip or a plain xfail into a failure, so that every test checks something."""
    if report.skipped:
        report.outcome = "failed"
        report.longrepr = f"no test may be skipped or marked xfail: {report.longrepr}"
        vars(report).pop("wasxfail", None)


def expect_known_bug(report, exception_info, number):
    """number is the argument of the marker known_bug."""
    if exception_info and exception_info.errisinstance(SymptomError):
        report.outcome = "skipped"
        report.wasxfail = f"known bug {number}: {exception_info.value}".splitlines()[0]
    elif report.passed:
        report.outcome = "failed"
        report.longrepr = (f"known bug {number} did not show: if it is fixed, remove the marker "
                           "and its row in docs/known-issues.md")


@pytest.hookimpl(hookwrapper=True)
def pytest_make_collect_report():
    fail_if_skipped((yield).get_result())


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    fail_if_skipped(report)
    if call.when == "call" and (marker := item.get_closest_marker("known_bug")):
        expect_known_bug(report, call.excinfo, *marker.args, **marker.kwargs)
